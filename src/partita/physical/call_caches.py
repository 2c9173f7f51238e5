"""Looks up the requests of a call stage in retained runs, and leaves its results as a further run."""

import os
from dataclasses import replace

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    TRUE,
    Attribute,
    Call,
    Expression,
    SortKey,
    build_call,
    build_case,
    build_formula,
    build_null_test,
    contains_python_call,
    walk_expression,
)
from partita.ir.sharing import copy_operator, replace_expressions, share_operator
from partita.ir.types import BOOLEAN
from partita.model.functions import RETRIED_PREFIX
from partita.model.identifiers import fold_case
from partita.model.state import ResultCache
from partita.model.version import RESULT_VERSION
from partita.optimizer.fingerprints import compute_fingerprint, fingerprint_expression


def find_cache(call: Expression, context: PlanContext) -> str:
    """Returns the fingerprint of the results of call, whose attributes are its arguments, or "" if none are kept."""
    nodes = list(walk_expression(call))
    calls = [node for node in nodes if isinstance(node, Call)]
    functions = [context.functions.get(fold_case(node.name)) for node in calls if node.is_python]
    if not (context.plans_cache and any(function and function.is_cached for function in functions)):
        return ""
    value = call.arguments[0] if isinstance(call, Call) and call.name == "TRY" else call
    if any(_suppresses_errors(node, context) for node in calls if node is not call and node is not value):
        return ""  # An error could become another value than NULL.
    attributes = dict.fromkeys(node for node in nodes if isinstance(node, Attribute))
    arguments = {item: compute_fingerprint(index, str(item.type)) for index, item in enumerate(attributes)}
    identities = {
        name: item.result_identity
        for name, item in context.functions.items()
        if item.version and not item.unreusable_reason
    }
    if not (fingerprint := fingerprint_expression(call, arguments, replace(context, function_identities=identities))):
        return ""
    scope = RESULT_VERSION, context.setting_statements, os.getuid()
    return compute_fingerprint(scope, fingerprint)


class CacheBuilder:
    """If errors become NULL, a stored NULL is no result. It only shows that the call is a retry."""

    def __init__(
        self,
        fingerprint: str,
        requests: op.Operator,
        digest: Attribute,
        result: Attribute,
        call: Expression,
        context: PlanContext,
    ) -> None:
        """requests are partitioned on digest."""
        self._fingerprint, self._requests, self._call, self._context = fingerprint, requests, call, context
        self._columns = digest, result
        self._is_retry = context.create_attribute("is_retry", TRUE) if _suppresses_errors(call, context) else None
        entries = op.Shuffle(op.build_empty(self._columns), "hash", (digest,), None, ResultCache(fingerprint, "load"))
        self._entries = share_operator(entries, context)

    def select_misses(self) -> op.Operator:
        if self._is_retry is None:
            return self._join_on_digest(self._requests, self._entries, "anti")
        results, failures = (
            op.Filter(self._entries, (build_null_test(self._columns[1], is_null=is_null),)) for is_null in (False, True)
        )
        misses = self._join_on_digest(self._requests, results, "anti")
        return replace(self._join_on_digest(misses, failures, "mark"), mark=self._is_retry)

    def add_results(self, misses: op.Operator, *, is_purge: bool) -> op.Operator:
        """Calls the function on misses, and returns one row for each digest that has a new or a stored result."""
        (digest, result), context, call = self._columns, self._context, self._call
        if self._is_retry:
            call = build_case([(self._is_retry, replace_expressions(call, self._build_retry))], call)
        rows = op.extend_operator(misses, {result: call})
        if self._is_retry:
            rows = op.Filter(rows, (build_formula("NOT {0} OR {1} IS NOT NULL", [self._is_retry, result], BOOLEAN),))
        store = ResultCache(self._fingerprint, "store")
        rows = op.Shuffle(op.Project(rows, self._columns, {}), "hash", (digest,), None, None if is_purge else store)
        branches = [copy_operator(branch, context) for branch in (self._entries, rows)]
        origins = tuple((copies[digest], copies[result]) for _, copies in branches)
        rows = op.UnionAll(tuple(branch for branch, _ in branches), self._columns, origins, (digest,))
        orders: tuple[SortKey, ...] = ()
        if self._is_retry:
            rows, is_null = context.define_attribute(rows, "is_null", build_null_test(result, is_null=True))
            orders = (SortKey(is_null),)
        # In a job with shards, the sizes of the join's tasks must not depend on the other entries.
        is_exchanged = is_purge or context.settings.shard_count
        rows = self._join_on_digest(rows, self._requests, "semi") if is_exchanged else rows
        rows = op.Project(op.TopK(rows, (digest,), orders, 1), self._columns, {})
        return op.Shuffle(rows, "hash", (digest,), None, store if is_purge else None) if is_exchanged else rows

    def _build_retry(self, value: Expression) -> Expression:
        if not (
            isinstance(value, Call) and value.is_python and self._context.functions[fold_case(value.name)].is_cached
        ):
            return value
        return replace(build_call(RETRIED_PREFIX + value.name, value.arguments, value.type), is_python=True)

    def _join_on_digest(self, left: op.Operator, right: op.Operator, kind: op.JoinKind) -> op.Join:
        right, copies = copy_operator(right, self._context)
        return op.Join(left, right, kind, keys=(op.JoinKey(self._columns[0], copies[self._columns[0]]),))


def _suppresses_errors(call: Expression, context: PlanContext) -> bool:
    if not isinstance(call, Call) or not call.is_python:
        return isinstance(call, Call) and call.name == "TRY" and contains_python_call(call)
    return fold_case(call.name) not in context.functions or context.functions[fold_case(call.name)].on_error == "null"
