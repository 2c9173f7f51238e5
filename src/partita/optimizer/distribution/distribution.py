"""How an operator's rows are divided among the tasks of its stage."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Expression
from partita.ir.operators import (
    Aggregate,
    Constant,
    Difference,
    Fetch,
    Filter,
    Join,
    Operator,
    Output,
    Project,
    Scan,
    SharedScan,
    Shuffle,
    Tee,
    TopK,
    UnionAll,
    Unnest,
    Window,
)
from partita.ir.recursion import Iteration, LocalRecursion, RecursiveScan, list_routing_keys


@dataclass(frozen=True)
class Distribution:
    """The default is an arbitrary division."""

    is_single: bool = False
    """Every task that reads the rows has all of them."""
    hash_keys: tuple[frozenset[Attribute], ...] = ()
    """Rows are routed by the hash of these values. The attributes in each set are equal in every row."""
    range_key: Attribute | None = None
    """This attribute is the routing key."""

    def keeps_groups_together(self, keys: Iterable[Attribute]) -> bool:
        key_set = set(keys)
        is_hashed = bool(self.hash_keys) and all(members & key_set for members in self.hash_keys)
        return self.is_single or is_hashed or self.range_key in key_set

    def is_hashed_on(self, keys: Sequence[Attribute]) -> bool:
        """Whether the routing key is the hash of exactly these attributes, in this order."""
        return len(keys) == len(self.hash_keys) and all(map(frozenset.__contains__, self.hash_keys, keys))


SINGLE = Distribution(is_single=True)
ARBITRARY = Distribution()


def format_hash_routing_key(sql_names: Iterable[str]) -> str:
    return f"CAST(hash({', '.join(sql_names)}) >> 32 AS UINTEGER)"


def derive_distribution(operator: Operator, context: PlanContext) -> Distribution:
    """operator must already have its Shuffles."""
    match operator:
        case Constant() | Shuffle(kind="broadcast") | LocalRecursion():
            return SINGLE
        case Iteration() | RecursiveScan():
            return _hash_on(list_routing_keys(operator))
        case Shuffle(kind="range"):
            return Distribution(range_key=operator.keys[0])
        case Shuffle():
            return _hash_on(operator.keys) if operator.kind == "hash" else ARBITRARY
        case Scan():
            return _hash_on(operator.bucket_keys)
        case SharedScan():
            definition = context.shared[operator.shared_id]
            provided = derive_distribution(definition, context) if isinstance(definition, Shuffle) else ARBITRARY
            return _rename_keys(provided, dict(zip(operator.outputs, operator.origins, strict=True)))
        case UnionAll():
            return _derive_union_distribution(operator, context)
        case Difference():
            return ARBITRARY
        case Join():
            return _derive_join_distribution(operator, context)
    assert isinstance(operator, Project | Filter | Unnest | Aggregate | Window | TopK | Fetch | Tee | Output)
    provided = derive_distribution(operator.child, context)
    if not provided.hash_keys and not provided.range_key:
        return provided
    definitions = operator.definitions if isinstance(operator, Project) else {}
    return _rename_keys(provided, {a: definitions.get(a, a) for a in operator.attributes})


def _derive_union_distribution(union: UnionAll, context: PlanContext) -> Distribution:
    branches = [derive_distribution(branch, context) for branch in union.branches]
    if union.hash_keys and set(union.hash_keys) <= set(union.outputs):
        keys = ([origins[union.outputs.index(key)] for key in union.hash_keys] for origins in union.origins)
        if all(map(Distribution.is_hashed_on, branches, keys)):
            return _hash_on(union.hash_keys)
    return Distribution(is_single=all(branch.is_single for branch in branches))


def _derive_join_distribution(join: Join, context: PlanContext) -> Distribution:
    left = derive_distribution(join.left, context)
    if join.kind == "full":
        return SINGLE if left.is_single else ARBITRARY
    if join.kind != "inner":
        return left
    provided = derive_distribution(join.right, context) if left.is_single else left
    hash_keys = tuple(
        members.union(*({key.left, key.right} for key in join.keys if members & {key.left, key.right}))
        for members in provided.hash_keys
    )
    return Distribution(provided.is_single, hash_keys)


def _hash_on(keys: Iterable[Attribute]) -> Distribution:
    return Distribution(hash_keys=tuple(frozenset({key}) for key in keys))


def _rename_keys(distribution: Distribution, values: Mapping[Attribute, Expression]) -> Distribution:
    hash_keys = tuple(
        frozenset(output for output, value in values.items() if value in members) for members in distribution.hash_keys
    )
    range_key = distribution.range_key if distribution.range_key in values else None
    return Distribution(distribution.is_single, hash_keys if all(hash_keys) else (), range_key)
