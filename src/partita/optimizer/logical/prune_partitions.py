"""Removes from a scan the files whose hive partition values fail its filter."""

import re
from collections import defaultdict
from collections.abc import Hashable, Sequence, Set
from dataclasses import replace

from partita.files.dangling_links import refuse_dangling_links
from partita.formats.hive import find_changed_value, parse_partitions
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Expression, build_infix, find_attributes, split_conjuncts
from partita.ir.operators import Filter, Operator, Scan, transform_bottom_up, walk_operators
from partita.ir.sharing import calls_python, list_shared_ids
from partita.model.identifiers import fold_case
from partita.model.plan import POSITION_COLUMN, InputFile, Source
from partita.sources.partitions import list_partition_columns, select_partitions

_FilteredScan = tuple[Scan, Sequence[Expression]]


def prune_partitions(root: Operator, context: PlanContext, *, is_whole_plan: bool = True) -> Operator:
    """The filter stays, but no longer shrinks the estimates. The scan gets a source of its own.

    Scans of one source that already have positions may rely on seeing the same ones, so they keep the same files. To
    find them all, the call for the main plan also rewrites the shared subplans. Without is_whole_plan, they keep
    all files.
    """
    if root in context.shared.values():
        return root
    shared_ids = list_shared_ids(root, context) if is_whole_plan else []
    trees = [root, *(context.shared[shared_id] for shared_id in shared_ids)]
    groups: dict[Hashable, list[_FilteredScan]] = defaultdict(list)
    for parent in (None, *(node for tree in trees for node in walk_operators(tree))):
        for scan in parent.children if parent else trees:
            if isinstance(scan, Scan):
                has_positions = any(attribute.name == POSITION_COLUMN for attribute in scan.outputs)
                predicates = parent.predicates if isinstance(parent, Filter) else ()
                if is_whole_plan or not has_positions:
                    groups[scan.source_index if has_positions else scan].append((scan, predicates))
    for group in groups.values() if is_whole_plan else ():
        _refuse_included_links(group, context)
    replacements = {old: new for group in groups.values() for old, new in _prune_scans(group, context).items()}

    def replace_scan(node: Operator) -> Operator:
        return replacements.get(node, node) if isinstance(node, Scan) else node

    for shared_id in shared_ids:
        context.shared[shared_id] = transform_bottom_up(context.shared[shared_id], replace_scan)
    return transform_bottom_up(root, replace_scan)


def _refuse_included_links(group: Sequence[_FilteredScan], context: PlanContext) -> None:
    """Only the keys in the path of a dangling link can exclude it, since it may stand for a directory with others.

    The types were detected without the links, so a key does not count if the cast to its type would change its value.
    """
    scan = group[0][0]
    types = {fold_case(column.name): column.type for column in scan.source.columns}
    links_by_keys: dict[frozenset[str], list[InputFile]] = defaultdict(list)
    for path in scan.source.dangling_paths:
        exact_keys = (
            key
            for key, text in parse_partitions(path).items()
            if not find_changed_value(key, detected_type := types.get(fold_case(key), ""), [path])
            and not (detected_type == "BIGINT" and re.match(r"\s*[+-]?0\d", text))  # The key would be text.
        )
        links_by_keys[frozenset(map(fold_case, exact_keys))].append(InputFile(path))
    for keys, links in links_by_keys.items():
        names = list_partition_columns(scan.source, context.listings[scan.source_index])
        source, included_links, _ = _select_files(group, links, {n for n in names if fold_case(n) in keys}, context)
        refuse_dangling_links(() if source.is_fully_pruned else (link.path for link in included_links))


def _prune_scans(group: Sequence[_FilteredScan], context: PlanContext) -> dict[Scan, Scan]:
    """The scans of group have one source, and keep the files that any of them needs."""
    first_scan, first_predicates = group[0]
    listing = context.listings[first_scan.source_index]
    names = set(list_partition_columns(first_scan.source, listing) if listing else ())
    source, files, predicates = _select_files(group, listing, names, context)
    if len(group) == 1:
        context.sampled_selectivities.update({item: 1.0 for item in predicates if item in first_predicates})
    if len(files) == len(listing) and source.is_fully_pruned <= first_scan.source.is_fully_pruned:
        return {}
    _record_excluding_keys(group, names, files, context)
    context.notes.append(
        f"The partition filter keeps {len(files):,} of the {len(listing):,} files of {source.description}"
    )
    context.sources.append(source)
    context.listings.append(files)
    return {scan: replace(scan, source_index=len(context.sources) - 1, source=source) for scan, _ in group}


def _record_excluding_keys(
    group: Sequence[_FilteredScan], key_names: Set[str], kept_files: Sequence[InputFile], context: PlanContext
) -> None:
    """The keys that the schema stores do not matter for a file that the other keys exclude by themselves."""
    source, listing = group[0][0].source, context.listings[group[0][0].source_index]
    unstored_names = key_names - set(source.stored_key_names)
    candidates = _select_files(group, listing, unstored_names, context)[1] if source.stored_key_names else kept_files
    filter_names = {item.name for _, predicates in group for term in predicates for item in find_attributes(term)}
    kept_paths, candidate_paths = {file.path for file in kept_files}, {file.path for file in candidates}
    all_keys, unstored_keys = (frozenset(map(fold_case, names)) for names in (key_names, unstored_names & filter_names))
    for path in {file.path for file in listing} - kept_paths:
        keys = all_keys if path in candidate_paths else unstored_keys
        context.excluding_keys[path] = keys | earlier if (earlier := context.excluding_keys.get(path)) else keys


def _select_files(
    group: Sequence[_FilteredScan], listing: Sequence[InputFile], key_names: Set[str], context: PlanContext
) -> tuple[Source, tuple[InputFile, ...], list[Expression]]:
    """Applies the filters on key_names. Also returns the applied predicates of the first scan."""
    source = group[0][0].source
    keys = {attribute for scan, _ in group for attribute in scan.outputs if attribute.name in key_names}
    conditions = [_derive_key_predicates(scan, predicates, keys) for scan, predicates in group]
    if not all(conditions):
        return source, tuple(listing), []
    condition = build_infix("OR", [build_infix("AND", predicates) for predicates in conditions])
    aliases = {attribute.sql: attribute.name for attribute in find_attributes(condition)}
    return *select_partitions(context.engine, source, listing, aliases, condition.sql), conditions[0]


def _derive_key_predicates(scan: Scan, predicates: Sequence[Expression], keys: Set[Attribute]) -> list[Expression]:
    """Returns predicates that read only keys, and are true in every row in which all of predicates are."""
    derived = []
    for predicate in predicates:
        if set() < find_attributes(predicate) <= keys and not calls_python(Filter(scan, (predicate,))):
            derived.append(predicate)
        elif len(terms := split_conjuncts(predicate, "OR")) > 1:
            alternatives = [_derive_key_predicates(scan, split_conjuncts(term), keys) for term in terms]
            if all(alternatives):
                derived.append(build_infix("OR", [build_infix("AND", items) for items in alternatives]))
    return derived
