"""What an object's methods can get at: its attributes at any depth, and the globals that the program's own code names."""

from __future__ import annotations

import collections
import dis
import gc
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType, TracebackType
from typing import Any

from . import own_code


def holders(roots: list[Any]) -> dict[int, list[Any]]:
    """For the id of each object that the roots reach, those among them that refer to it."""
    found = collections.defaultdict(list)
    left, met = list(roots), set(map(id, roots))
    while left:
        for part in filter(gc.is_tracked, _next_to(item := left.pop())):
            found[id(part)].append(item)
            if id(part) not in met:
                met.add(id(part))
                left.append(part)
    return found


def holders_first(items: list[Any], holders: dict[int, list[Any]]) -> Iterator[Any]:
    """The items and whatever leads to them. In a cycle, the one that is met first comes last."""
    met: set[int] = set()
    path: list[tuple[Any, Iterator[Any]]] = [(None, iter(items))]
    while path:
        for item in path[-1][1]:
            if id(item) not in met:
                met.add(id(item))
                path.append((item, iter(holders.get(id(item), ()))))
                break
        else:
            item, _ = path.pop()
            if path:
                yield item


def _next_to(item: Any) -> list[Any]:
    """The modules and classes of libraries lead everywhere, and so are not entered."""
    kind = type(item)
    if kind is FunctionType:
        names = _globals_in(item.__code__) if own_code.is_own(item.__globals__) else ()
        return [item.__closure__, item.__defaults__, item.__kwdefaults__, *map(item.__globals__.get, names)]
    if issubclass(kind, type):
        members = list(vars(item).values())
        is_own = any(type(it) is FunctionType and own_code.is_own(it.__globals__) for it in members)
        return [*item.__bases__, *(members if is_own else ())]
    if issubclass(kind, ModuleType):
        return list(vars(item).values()) if kind is ModuleType and own_code.is_own(vars(item)) else []
    # From Python 3.12 on, a `GzipFile` has a buffer within it that refers back to it.
    if kind is TracebackType or kind.__name__ == "_WriteBufferStream":
        return []
    return [it for it in gc.get_referents(item) if type(it) is not dict or "__builtins__" not in it]


def _globals_in(code: CodeType) -> Iterator[str]:
    for step in dis.get_instructions(code):
        if step.opname == "LOAD_GLOBAL":
            yield step.argval
        elif type(step.argval) is CodeType:
            yield from _globals_in(step.argval)
