"""Gives a script's name for a module's object, as by `from helpers import SETTINGS`, that object in a task too.

A call brings a copy. The name is bound to the module's object if that had the same contents, and if only the script's globals
refer to the copy. So no module is changed, and an argument is never the module's object.
If nothing may import the module, the copy stays, as the only one.
"""

from __future__ import annotations

import contextlib
import copyreg
import dataclasses
import datetime
import decimal
import enum
import operator
import re
import sys
import weakref
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable
from itertools import chain, compress, repeat
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from . import insides, needed, own_code, own_modules
from .classes import Step
from .copies import PLAIN
from .uses import is_own_class


class _Outline(NamedTuple):
    contents: list[object]
    # The object and all within it that can change.
    parts: list[object]
    # The bytes in its arrays.
    size: int = 0


_DICTS = frozenset({dict, Counter, OrderedDict, defaultdict})
_CONTAINERS = _DICTS | {list, set}
# These cannot change, and are equal if they mean the same.
_LEAVES = PLAIN | {
    complex,
    range,
    re.Pattern,
    datetime.date,
    datetime.datetime,
    datetime.timedelta,
    decimal.Decimal,
}
# Equal values of these can differ all the same.
_EXACTLY: dict[type, Callable[[Any], object]] = {
    float: float.hex,
    complex: repr,
    decimal.Decimal: str,
    datetime.datetime: lambda it: (it, it.utcoffset(), it.tzname()),
}
_VALUES = operator.methodcaller("values")
# What `_spaces` has found, and when.
_modules: tuple[object, list[dict[str, Any]]] = None, []
# For those, the first module and name that each of their objects has, by `id`.
_index: tuple[object, dict[int, tuple[str, str]]] = None, {}
# For each module, its objects as its import left them, and as they were when a call first named them.
_imported: weakref.WeakKeyDictionary[ModuleType, dict[str, _Outline | None]] = weakref.WeakKeyDictionary()
_first: weakref.WeakKeyDictionary[ModuleType, dict[str, _Outline | None]] = weakref.WeakKeyDictionary()
# An import notes no object with more parts than this, since no call may ever name it.
_MOST_NOTED = 20_000
# Nor one with more bytes in arrays. Each task may read so many of a module's arrays as they are by then.
_MOST_BYTES_NOTED, _MOST_BYTES_REREAD = 64 << 20, 1 << 20
# The names that the call being loaded has from modules: the script's globals, the object's home, and the name.
named: list[tuple[dict[str, Any], str, str]] = []
# Those of the last call that have stayed copies, each with the copy and the module's object.
_unbound: list[tuple[str, tuple[object, object]]] = []


def is_importable(space: dict[str, Any]) -> bool:
    """Whether these are the globals of a module that a worker imports."""
    module = sys.modules.get(name) if type(name := space.get("__name__")) is str else None
    if type(module) is not ModuleType or vars(module) is not space or space.get("__spec__") is None:
        return False
    return name not in ("__main__", "__mp_main__") and cloudpickle._should_pickle_by_reference(module)


def is_ordinary(kind: Any) -> bool:
    """Whether all that an instance has is in its `__dict__`."""
    return (
        kind.__new__ is object.__new__
        and (kind.__reduce__, kind.__reduce_ex__) == (object.__reduce__, object.__reduce_ex__)
        and bool(kind.__dictoffset__)
        and not any(hasattr(kind, name) for name in ("__slots__", "__setstate__", "__del__"))
    )


def _spaces() -> list[dict[str, Any]]:
    """The globals of the modules that are neither Python's nor a library's, the latest first."""
    global _modules
    if _modules[0] != (state := (len(sys.modules), own_modules.importer.id)):
        _modules = state, [space for space in own_code.namespaces() if is_importable(space)]
    return _modules[1]


def _home_of(item: object) -> tuple[str, str] | None:
    """One of those modules, and the item's name in it."""
    global _index
    if _index[0] is not (spaces := _spaces()):
        homes = {
            id(it): (space["__name__"], name)
            for space in spaces
            for name, it in space.copy().items()
            if not name.startswith("__")
        }
        _index = spaces, homes
    home = _index[1].get(id(item))
    return home if home and getattr(sys.modules.get(home[0]), home[1], None) is item else None


def _call(function: str, first: object, home: tuple[str, str], last: object) -> Any:
    """A worker of the last release lacks these functions. It calls `getattr` instead, which gives it `last`."""
    found = Step(getattr, sys.modules[f"{__package__}.unpickling"], function, getattr)
    return found, (first, ":".join(home), last)


def reduce_sentinel(item: object) -> Any:
    copy = Step(copyreg._reconstructor, type(item), object, None)  # type: ignore[attr-defined]
    return _call("_sentinel", None, home, copy) if (home := _home_of(item)) else NotImplemented


def naming(space: object, home: tuple[str, str], name: str) -> Step:
    function, arguments = _call("_note_import", space, home, name)
    return Step(function, *arguments)


def is_sentinel(item: object) -> bool:
    """It has no state to lose, and no methods that could give it any."""
    if not is_ordinary(kind := type(item)) or vars(item):
        return False
    return all(name.startswith("__") for base in kind.__mro__ for name in vars(base))


def reduce_missing(_: object) -> Any:
    return getattr, (dataclasses, "MISSING")


def _can_change(kind: Any) -> bool:
    return (
        kind.__hash__ is None
        or is_ordinary(kind)
        or (bool(getattr(kind, "__slots__", ())) or issubclass(kind, tuple))
        and is_own_class(kind)
    )


def homes_of(items: dict[str, object]) -> list[tuple[tuple[str, str], str]]:
    """The names of those of a function's globals that a module has too."""
    changeable = [name for name, it in items.items() if _can_change(type(it))]
    return [(home, name) for name in changeable if (home := _home_of(items[name]))]


def _to_keep(outline: _Outline | None) -> _Outline | None:
    """numpy would not resize an array to which this refers."""
    if outline:
        outline.parts[1:] = [None if insides.is_array(type(it)) else it for it in outline.parts[1:]]
    return outline


def _as_at_first(module: ModuleType, name: str, most_bytes: int = 0) -> _Outline | None:
    """One with more bytes in its arrays than the call's copy is not read."""
    if name not in (first := _first.setdefault(module, {})):
        first[name] = _to_keep(_outline(getattr(module, name, None), most_bytes=most_bytes))
    return first[name]


def note_imports(names: list[str]) -> None:
    """A task may change a module's object before any call has named it."""
    for module in map(sys.modules.get, names):
        if type(module) is ModuleType and own_code.is_own(space := vars(module).copy()):
            noted = _imported[module] = {}
            for name, it in space.items():
                # Nothing that an object does here may fail the import.
                with contextlib.suppress(Exception):
                    if name[:2] != "__" and _can_change(type(it)) and not insides.is_array(type(it)):
                        noted[name] = _to_keep(_outline(it, _MOST_NOTED, _MOST_BYTES_NOTED))


def _starts(module: ModuleType, name: str) -> list[_Outline]:
    return [it for it in (_imported.get(module, {}).get(name), _first.get(module, {}).get(name)) if it]


def sentinel(_: None, home: str, copy: object) -> object:
    """One to which a task has given attributes is an object like any other."""
    module_name, name = home.split(":", 1)
    module = needed.imported_anyway(module_name)
    if module is None or type(found := getattr(module, name, None)) is not type(copy):
        return copy
    _as_at_first(module, name)
    return copy if getattr(found, "__dict__", None) else found


def note(space: dict[str, Any], home: str, name: str) -> None:
    named.append((space, home, name))


def _outline(whole: object, most: int = sys.maxsize, most_bytes: int = sys.maxsize) -> _Outline | None:
    """`None` unless it is a tree of plain data, ordinary instances and what `insides` knows.

    It takes a level at a time, which is faster.
    """
    found, level, left = _Outline([], []), [whole], most_bytes
    seen: set[int] = set()
    while level:
        if (most := most - len(level)) < 0:
            return None
        found.contents.append(kinds := [*map(type, level)])
        below: list[object] = []
        for kind in dict.fromkeys(kinds):
            items: list[Any] = [*compress(level, map(operator.is_, kinds, repeat(kind)))]
            if kind in _LEAVES or issubclass(kind, (type, FunctionType, enum.Enum, PurePath, frozenset)):
                found.contents.append([*map(_EXACTLY[kind], items)] if kind in _EXACTLY else items)
                continue
            if kind is set:
                found.contents.append([(frozenset(it), {*map(type, it)}) for it in items])
            elif kind in _CONTAINERS or kind is tuple:
                found.contents.append([*map(len, items)])
                found.contents.append([*map(insides.factory_of, items)] if kind is defaultdict else None)
                below += chain(*items, *map(_VALUES, items)) if kind in _DICTS else chain(*items)
            elif is_ordinary(kind):
                below += map(vars, items)
            else:
                left -= insides.bytes_of(kind, items)
                if left < 0 or (inner := insides.insides_of(kind, items)) is None:
                    return None
                found.contents.append(inner[0])
                below += inner[1]
                if insides.is_number(kind):
                    continue
            if kind is not tuple or not _is_hashable(tuple(items)):
                found.parts.extend(items)
                seen.update(map(id, items))
        if len(seen) < len(found.parts):
            return None
        level = below
    return found._replace(size=most_bytes - left)


def _is_hashable(item: object) -> bool:
    try:
        hash(item)
    except TypeError:
        return False
    return True


def _references_to(parts: list[Any]) -> int:
    """Beside that of the list."""
    *counts, of_none = map(sys.getrefcount, chain(parts, [object()]))
    return sum(counts) - of_none * len(parts)


def _tables_of(space: dict[str, Any]) -> list[Any]:
    """The script's lists and dicts to which only its names refer, so that they are no arguments."""
    names = Counter(id(it) for it in space.values() if type(it) in (dict, list))
    alone = [[it] for it in {id(it): it for it in space.values() if id(it) in names}.values()]
    return [it[0] for it in alone if _references_to(it) == names[id(it[0])]]


def _places(holders: list[Any], ids: set[int]) -> list[tuple[Any, object]]:
    found: list[tuple[Any, object]] = []
    for holder in holders:
        keys, items = (holder, holder.values()) if type(holder) is dict else (range(len(holder)), holder)
        if id(holder) not in ids:
            found += zip(repeat(holder), compress(keys, map(ids.__contains__, map(id, items))))
    return found


def _bind(space: dict[str, Any], home: str, name: str, tables: list[Any]) -> bool:
    """Returns false if more than `space` and `tables` refer to the copy or its parts."""
    module_name, own_name = home.split(":", 1)
    if (module := needed.module(module_name)) is None:
        return True
    if space[name] is getattr(module, own_name, None) or (copy := _outline(space[name])) is None:
        return True
    places = _places([space, *tables], {*map(id, copy.parts)})
    if _references_to(copy.parts) != len(places) + len(copy.parts) - 1:
        return False
    _as_at_first(module, own_name, copy.size)
    # A task that spawns sends the object as it is by then.
    now = (_outline(it, most_bytes=_MOST_BYTES_REREAD) for it in [getattr(module, own_name, None)])
    states = chain(_starts(module, own_name), now)
    if own := next((it for it in states if it and it.contents == copy.contents), None):
        owns = dict(zip(map(id, copy.parts), own.parts))
        if all(owns[id(holder[key])] is not None for holder, key in places):
            for holder, key in places:
                holder[key] = owns[id(holder[key])]
    return True


def bind() -> None:
    """Comes once a call is whole, and its unpicklers have gone. A table may be imported too, so tables come last."""
    if not named:
        return
    for space, home, name in [it for it in named if not _bind(*it, [])]:
        _bind(space, home, name, _tables_of(space))
    for space, home, name in named:
        module_name, own_name = home.split(":", 1)
        if (module := sys.modules.get(module_name)) and type(own := vars(module).get(own_name)) is type(
            space[name]
        ):
            earlier = [part for it in _starts(module, own_name) for part in it.parts[:1]]
            if not any(space[name] is it for it in (own, *earlier)):
                _unbound.append((f"{module_name}.{own_name}", (space[name], own)))


def take_unbound() -> list[tuple[str, tuple[object, object]]]:
    taken, _unbound[:] = [*_unbound], []
    return taken
