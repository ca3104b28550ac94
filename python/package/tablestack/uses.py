"""What some code may use of the program's own modules, going by the names in it. It finds too much rather than too little."""

from __future__ import annotations

import dis
import functools
import gc
import sys
from collections.abc import Container, Iterable, Mapping
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from . import own_code

# A module's name, and the attributes that lead on from it. It is empty for what has no such way.
Way = tuple[str, ...]

_PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
_WRAPPERS = CellType, MethodType, classmethod, staticmethod, property, functools.partial
# A table of functions is no larger, and no deeper.
_TABLE_ITEMS, _TABLE_DEPTH = 256, 2


def is_own_class(kind: type) -> bool:
    module = sys.modules.get(kind.__module__)
    return kind.__module__ == "__main__" or type(module) is ModuleType and own_code.is_own(vars(module))


@functools.lru_cache(4096)
def _names_in(code: CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """Its globals with its imports, and its attributes."""
    steps = [it for it in dis.get_instructions(code) if it.opcode in dis.hasname]
    own = frozenset(it.argval for it in steps if it.opname.endswith(("_GLOBAL", "_NAME")))
    attributes = frozenset(it.argval for it in steps if not it.opname.endswith(("_GLOBAL", "_NAME")))
    inner = [_names_in(it) for it in code.co_consts if type(it) is CodeType]
    return own.union(*(it for it, _ in inner)), attributes.union(*(it for _, it in inner))


def used_by(
    roots: Iterable[object], implied: Iterable[str] = (), packages: Container[str] = ()
) -> dict[int, tuple[Any, Way]]:
    """By `id`. The attributes that are `implied` count as named, and these installed `packages` as the program's own."""

    def enters(space: dict[str, Any]) -> bool:
        return str(space.get("__name__")).partition(".")[0] in packages or own_code.is_own(space)

    def enters_class(kind: type) -> bool:
        return str(kind.__module__).partition(".")[0] in packages or is_own_class(kind)

    found: dict[int, tuple[Any, Way]] = {}
    names, left = {*implied}, [(it, tuple[str, ...](), 0) for it in roots]
    spaces: list[tuple[Mapping[str, Any], Way]] = []
    while left:
        item: Any
        item, way, depth = left.pop()
        if (kind := type(item)) not in _PLAIN and id(item) not in found:
            found[id(item)] = item, way
            if kind is FunctionType:
                held = *(item.__closure__ or ()), item.__defaults__, item.__kwdefaults__
                left += [(it, (), 0) for it in held]
                if enters(space := item.__globals__):
                    own, attributes = _names_in(item.__code__)
                    names |= attributes
                    left += [
                        (sys.modules[it], (), 0) for it in sorted(own - space.keys()) if it in sys.modules
                    ]
                    left += [(space[it], (space["__name__"], it), 0) for it in sorted(own & space.keys())]
            elif kind is ModuleType:
                spaces += [(vars(item), (item.__name__,))] if enters(vars(item)) else []
            elif issubclass(kind, type):
                bases = filter(enters_class, item.__mro__)
                spaces += [(vars(it), (it.__module__, *it.__qualname__.split("."))) for it in bases]
            elif kind in (dict, list, tuple):
                if len(item) <= _TABLE_ITEMS and depth < _TABLE_DEPTH:
                    left += [(it, (), depth + 1) for it in (item.values() if kind is dict else item)]
            elif issubclass(kind, _WRAPPERS) or kind.__name__ == "_lru_cache_wrapper":
                left += [(it, (), 0) for it in gc.get_referents(item)]
            elif kind.__name__ == "BatchedCalls" and kind.__module__ == "joblib.parallel":
                left += [(it, (), 0) for call in item.items for it in call]
            elif enters_class(kind):
                left.append((kind, (), 0))
                spaces += [(object.__getattribute__(item, "__dict__"), way)] if kind.__dictoffset__ else []
        if not left:
            named = [
                (space[it], way and (*way, it), 0)
                for space, way in spaces
                for it in sorted(names & space.keys())
            ]
            left = [it for it in named if type(it[0]) not in _PLAIN and id(it[0]) not in found]
    return found
