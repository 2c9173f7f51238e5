"""Follows the readings of the clock or of a variable through the statements that an import runs, by name.

A module that only times its loading passes no reading to its model.
"""

import ast
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass

_CLOCK_PATTERN = re.compile(
    r"(time|monotonic|perf_counter|process_time|clock_gettime)(_ns)?|(utc)?now|today|(local|gm|c|asc)time|getpid"
)
_TEXT_PATTERN = re.compile(r"^(now|today)$|'now'|\b(now|random|uuid)\(\)", re.IGNORECASE)
"""As in numpy.datetime64("now"), and in SQL."""
CLOCK = "<clock>"


@dataclass(frozen=True)
class _Scope:
    name: str
    local_names: Collection[str]

    def qualify_name(self, name: str) -> str:
        return f"{self.name}.{name}" if name in self.local_names else name


def map_readings(
    sources: Mapping[str, bytes], executed_names: Collection[str], origin_name: str = CLOCK, origin_path: str = ""
) -> dict[str, str]:
    """Returns the names whose values may depend on the variable origin_name, each with the location of the reading.

    sources are by path. Only the functions in executed_names count, and of origin_path nothing else does.
    """
    trees = {path: ast.parse(text) for path, text in sources.items()}
    parameters = defaultdict[str, set[str]](set)
    for node in (node for tree in trees.values() for node in ast.walk(tree)):
        for child in ast.iter_child_nodes(node):
            if isinstance(child, ast.FunctionDef):
                name = node.name if isinstance(node, ast.ClassDef) and child.name == "__init__" else child.name
                parameters[name] |= {f"{child.name}.{item}" for item in _list_parameters(child) if item != "self"}
    if origin_tree := trees.get(origin_path):
        origin_tree.body = [node for node in origin_tree.body if isinstance(node, ast.FunctionDef | ast.ClassDef)]
    flows = [
        (f"{path}, line {line}", inputs, outputs)
        for path, tree in trees.items()
        for line, inputs, outputs in _list_flows(tree, _Scope("", ()), set(), parameters, executed_names)
    ]
    readings, count = {origin_name: ""}, 0
    while count < (count := len(readings)):
        for location, inputs, outputs in flows:
            if names := inputs & readings.keys():
                readings = dict.fromkeys(outputs, readings[min(names)] or location) | readings
    return readings


def _list_flows(
    parent: ast.AST,
    scope: _Scope,
    conditions: set[str],
    parameters: Mapping[str, set[str]],
    executed_names: Collection[str],
) -> Iterator[tuple[int, set[str], set[str]]]:
    """Yields a line, the names that it reads, and the names that it may change from them."""
    for node in ast.iter_child_nodes(parent):
        inner_scope, inner_conditions = scope, conditions
        match node:
            case ast.FunctionDef(name=name) if name in executed_names:
                names = {item.id for item in ast.walk(node) if isinstance(item, ast.Name) and _is_store(item)}
                names -= {name for item in ast.walk(node) if isinstance(item, ast.Global) for name in item.names}
                inner_scope = _Scope(name, names | _list_parameters(node))
                yield node.lineno, _list_inputs(node.args, scope), parameters.get(name, set())
            case ast.FunctionDef() | ast.AsyncFunctionDef():
                continue
            case ast.If(test=test) | ast.While(test=test):
                inner_conditions = conditions | _list_inputs(test, scope)
            case ast.alias(name=name, asname=str(alias)):
                yield node.lineno, {CLOCK if _CLOCK_PATTERN.fullmatch(name) else name}, {alias}
            case ast.Return(value=ast.expr() as value) | ast.Yield(value=ast.expr() as value):
                yield node.lineno, conditions | _list_inputs(value, scope), {scope.name}
                items = _list_tuple_items(value) if isinstance(node, ast.Return) else {}
                for index, item in items.items() or [("*", value)]:
                    yield node.lineno, conditions | _list_inputs(item, scope), {f"{scope.name}[{index}]"}
            case ast.Assign(targets=[target], value=ast.Call(func=ast.Name(id=name)) as call) if (
                name in parameters and _list_tuple_items(target)
            ):
                for index, item in _list_tuple_items(target).items():
                    inputs = conditions | _list_inputs(call, scope) - {name} | {f"{name}[{index}]", f"{name}[*]"}
                    yield node.lineno, inputs, _list_targets(item, scope)
            case ast.Assign(targets=targets, value=value):
                yield node.lineno, conditions | _list_inputs(value, scope), _list_targets(ast.Tuple(targets), scope)
            case (
                ast.AnnAssign(target=target, value=ast.expr() as value)
                | ast.AugAssign(target=target, value=value)
                | ast.NamedExpr(target=target, value=value)
                | ast.For(target=target, iter=value)
                | ast.withitem(optional_vars=ast.expr() as target, context_expr=value)
            ):
                yield value.lineno, conditions | _list_inputs(value, scope), _list_targets(target, scope)
            case ast.Call(func=callee, args=arguments, keywords=keywords):
                inputs = _list_inputs(ast.Tuple([*arguments, *(item.value for item in keywords)]), scope)
                outputs = {name for item in _list_targets(callee, scope) for name in parameters.get(item, ())}
                receivers = _list_targets(callee.value, scope) if isinstance(callee, ast.Attribute) else set()
                yield node.lineno, inputs, outputs
                yield node.lineno, conditions | inputs, receivers - {scope.qualify_name("self")}
        yield from _list_flows(node, inner_scope, inner_conditions, parameters, executed_names)


def _list_tuple_items(node: ast.expr) -> dict[str, ast.expr]:
    """Returns them by index, if node is a tuple without a starred item."""
    items = node.elts if isinstance(node, ast.Tuple) else []
    has_starred_item = any(isinstance(item, ast.Starred) for item in items)
    return {} if has_starred_item else {str(index): item for index, item in enumerate(items)}


def _list_parameters(function: ast.FunctionDef) -> set[str]:
    return {node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)}


def _is_store(node: ast.Name) -> bool:
    return isinstance(node.ctx, ast.Store)


def _list_inputs(expression: ast.AST, scope: _Scope) -> set[str]:
    names = set()
    for node in ast.walk(expression):
        match node:
            case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name)) if _CLOCK_PATTERN.fullmatch(name):
                names.add(CLOCK)
            case ast.Call(func=ast.Attribute(value=ast.Name(id="time"), attr="strftime"), args=[_]):
                names.add(CLOCK)
            case ast.Constant(value=str(text)) if _TEXT_PATTERN.search(text):
                names.add(CLOCK)
            case ast.Name(id=name):
                names.add(scope.qualify_name(name))
            case ast.Attribute(attr=name):
                names.add(name)
    return names


def _list_targets(node: ast.AST, scope: _Scope) -> set[str]:
    """An attribute stands for all attributes of that name, and an item for its container."""
    match node:
        case ast.Name(id=name):
            return {scope.qualify_name(name)}
        case ast.Attribute(attr=name):
            return {name}
        case ast.Tuple(elts=items) | ast.List(elts=items):
            return {name for item in items for name in _list_targets(item, scope)}
        case ast.Subscript(value=value) | ast.Starred(value=value) | ast.Call(func=ast.Attribute(value=value)):
            return _list_targets(value, scope)
    return set()
