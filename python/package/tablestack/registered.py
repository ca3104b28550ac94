"""Finds where the program's own modules keep a script's class that no hook has put there, as after `@helpers.register`."""

from __future__ import annotations

import abc
import contextlib
import operator
import sys
import weakref
from collections.abc import Iterator
from itertools import repeat
from types import FunctionType, MappingProxyType
from typing import Any

import cloudpickle

from . import own_code
from .uses import Way, is_own_class

MAPS = dict, weakref.WeakValueDictionary, weakref.WeakKeyDictionary
SETS = set, weakref.WeakSet
TABLES = list, *MAPS, *SETS
# In place of a key, for an item of a list and of a set.
LISTED, MEMBER = Ellipsis, NotImplemented
# A larger table holds data.
MOST_ENTRIES = 4096

# The keys that lead to a value in a table, and the value.
Entry = tuple[tuple[Any, ...], Any]

# How many modules there were at the last search, and the ways to their tables, abstract classes and dispatchers.
_found: tuple[int, list[Way]] = 0, []


def at(way: Way) -> Any:
    found: Any = sys.modules.get(way[0])
    for name in way[1:]:
        found = getattr(found, "__dict__", {}).get(name)
    return found


def is_dispatcher(item: object) -> bool:
    """Whether `functools.singledispatch` has made it."""
    own = vars(item) if type(item) is FunctionType else {}
    return type(own.get("registry")) is MappingProxyType and "register" in own


def _ways_in(space: Any, way: Way) -> Iterator[Way]:
    """A module's globals, and the attributes of its classes and of their instances."""
    for name, it in [*space.items()]:
        if type(name) is not str or name[:2] == "__":
            continue
        kind = type(it)
        is_defined_here = issubclass(kind, type) and (it.__module__,) == way
        if issubclass(kind, TABLES) or is_dispatcher(it) or is_defined_here and issubclass(kind, abc.ABCMeta):
            yield *way, name
        if is_defined_here:
            yield from _ways_in(vars(it), (*way, name))
        elif len(way) == 1 and kind.__dictoffset__ and not issubclass(kind, type) and is_own_class(kind):
            yield from _ways_in(object.__getattribute__(it, "__dict__"), (*way, name))


def _all_ways() -> list[Way]:
    global _found
    if _found[0] != (count := len(sys.modules)):
        ways: list[Way] = []
        for space in reversed(own_code.namespaces()):
            with contextlib.suppress(Exception):
                if space.get("__spec__") and space["__name__"] not in ("__main__", "__mp_main__"):
                    ways += _ways_in(space, (space["__name__"],))
        _found = count, ways
    return _found[1]


def _has(items: Any, kind: type) -> bool:
    return any(map(operator.is_, items, repeat(kind)))


def entries_for(table: Any, kind: type) -> Iterator[Entry]:
    """Those whose value is the class or a tuple with it, also in a group of classes.

    A table that is keyed by classes is rather a cache, and a group that has other values is rather a record.
    """
    if len(table) >= MOST_ENTRIES // 2:
        return
    is_map, place = isinstance(table, MAPS), LISTED if isinstance(table, list) else MEMBER
    for key, value in [*table.items()] if is_map else zip(repeat(place), [*table]):
        if value is kind or type(value) is tuple and _has(value[:16], kind):
            yield (key,), value
        elif is_map and type(value) in (dict, list, set) and len(value) < MOST_ENTRIES // 2:
            group = value.values() if type(value) is dict else value
            if all(map(issubclass, map(type, group), repeat(type))):
                yield from (((key, *keys), it) for keys, it in entries_for(value, kind))


def ways_to(kind: type) -> list[Way]:
    """To the tables that have the class, and to the abstract classes and dispatchers with which it is registered."""
    found: dict[int, Way] = {}
    for way in _all_ways():
        # Nothing that an object does here may fail the call.
        with contextlib.suppress(Exception):
            if issubclass(type(holder := at(way)), abc.ABCMeta):
                is_held = _has([it() for it in sys.modules["_abc"]._get_dump(holder)[0]], kind)
            elif is_dispatcher(holder):
                # A function that cannot be pickled must not fail the calls that never use it.
                is_held = kind in holder.registry and bool(cloudpickle.dumps(holder.registry[kind]))
            else:
                is_held = issubclass(type(holder), TABLES) and any(entries_for(holder, kind))
            if is_held:
                found.setdefault(id(holder), way)
    return [*found.values()]
