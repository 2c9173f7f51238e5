"""Restricts a trial run to some files of its largest input."""

import math
from dataclasses import replace

import msgspec

from partita.ir.context import PlanContext
from partita.ir.operators import Operator, Scan, transform_bottom_up, walk_operators
from partita.ir.sampling import select_files
from partita.ir.sharing import list_shared_ids
from partita.model.plan import FileSample, estimate_listing_bytes


def sample_files(root: Operator, context: PlanContext) -> Operator:
    """The files are evenly spaced. All scans of the input read the same ones, also in shared subplans."""
    share, shared_ids = context.settings.sampled_file_share, list_shared_ids(root, context)
    roots = [root, *(context.shared[shared_id] for shared_id in shared_ids)]
    indexes = {node.source_index for tree in roots for node in walk_operators(tree) if isinstance(node, Scan)}
    if share is None or not indexes:
        return root
    largest_index = max(sorted(indexes), key=lambda index: estimate_listing_bytes(context.listings[index]))
    listing, description = context.listings[largest_index], context.sources[largest_index].description
    file_count = math.ceil(round(share * len(listing), 9)) or 1
    files = tuple(listing[(2 * index + 1) * len(listing) // (2 * file_count)] for index in range(file_count))
    total_bytes = estimate_listing_bytes(listing)
    size_bytes = estimate_listing_bytes(files) or total_bytes * file_count // len(listing)
    sample = FileSample(description, file_count, len(listing), size_bytes, total_bytes)
    context.notes.append(f"The sample has {file_count:,} of the {len(listing):,} files of {description}")
    omitted_paths = {file.path for file in listing} - {file.path for file in files}
    for index in indexes:
        kept = [position for position, file in enumerate(context.listings[index]) if file.path not in omitted_paths]
        if context.sources[index].description == description and kept:
            source, context.listings[index] = select_files(context.sources[index], context.listings[index], kept)
            context.sources[index] = msgspec.structs.replace(source, file_sample=sample)

    def update_source(node: Operator) -> Operator:
        return replace(node, source=context.sources[node.source_index]) if isinstance(node, Scan) else node

    context.shared.update((key, transform_bottom_up(context.shared[key], update_source)) for key in shared_ids)
    return transform_bottom_up(root, update_source)
