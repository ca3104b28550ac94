"""Keeps an object that a script has taken from a module, as by `from helpers import SETTINGS`, one object in a task."""

from __future__ import annotations

import copyreg
import dataclasses
import enum
import importlib
import sys
import weakref
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from . import own_code, own_modules
from .classes import Step
from .copies import PLAIN

_CONTAINERS = frozenset({dict, list, set})
# Each call goes through a shared object, so a larger one stays a copy.
_MOST_PARTS = 1000
# What `_spaces` has found, and when.
_modules: tuple[object, list[dict[str, Any]]] = None, []
# For those, the first module and name that each of their objects has, by `id`.
_index: tuple[object, dict[int, tuple[str, str]]] = None, {}
# For each module, the contents that its objects had when a call first brought them. `None` if one cannot be shared.
_first: weakref.WeakKeyDictionary[ModuleType, dict[str, object]] = weakref.WeakKeyDictionary()
_cannot_be_imported: set[str] = set()


def is_importable(space: dict[str, Any]) -> bool:
    """Whether these are the globals of a module that a worker imports."""
    module = sys.modules.get(name) if type(name := space.get("__name__")) is str else None
    if type(module) is not ModuleType or vars(module) is not space or space.get("__spec__") is None:
        return False
    return name not in ("__main__", "__mp_main__") and cloudpickle._should_pickle_by_reference(module)


def _is_ordinary(kind: Any) -> bool:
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


def _call(function: str, home: tuple[str, str], copy: object) -> Any:
    """A worker of the last release lacks these functions. It calls `getattr` instead, which gives it the copy."""
    return Step(getattr, sys.modules[f"{__package__}.unpickling"], function, getattr), (
        None,
        ":".join(home),
        copy,
    )


def reduce_sentinel(item: object) -> Any:
    copy = Step(copyreg._reconstructor, type(item), object, None)  # type: ignore[attr-defined]
    return _call("_sentinel", home, copy) if (home := _home_of(item)) else NotImplemented


def sharing(home: tuple[str, str], item: object) -> Step:
    function, arguments = _call("_share", home, item)
    return Step(function, *arguments)


def is_sentinel(item: object) -> bool:
    """It has no state to lose, and no methods that could give it any."""
    if not _is_ordinary(kind := type(item)) or vars(item):
        return False
    return all(name.startswith("__") for base in kind.__mro__ for name in vars(base))


def reduce_missing(_: object) -> Any:
    return getattr, (dataclasses, "MISSING")


def homes_of(items: dict[str, object]) -> list[tuple[tuple[str, str], object]]:
    """Those of a function's globals that a module has too."""
    changeable = [it for it in items.values() if type(it) in _CONTAINERS or _is_ordinary(type(it))]
    return [(home, it) for it in changeable if (home := _home_of(it)) and _contents(it)]


def _module(name: str) -> ModuleType | None:
    """A call that needs only the copy runs without the module."""
    try:
        return sys.modules.get(name) if name in _cannot_be_imported else importlib.import_module(name)
    except (Exception, SystemExit):
        _cannot_be_imported.add(name)
        return None


def sentinel(_: None, home: str, copy: object) -> object:
    module, name = home.split(":", 1)
    found = getattr(_module(module), name, None)
    return found if type(found) is type(copy) else copy


def _contents(whole: Any) -> list[object] | None:
    """A list to compare. `None` unless it is small, and holds only plain data."""
    found: list[object] = []
    left = [whole if type(whole) in _CONTAINERS else vars(whole)]
    while left:
        if (kind := type(item := left.pop())) in PLAIN:
            found.append((kind, repr(item) if kind is float else item))
        elif kind in (dict, list, set, tuple, frozenset):
            if len(found) + len(left) + len(item) > _MOST_PARTS:
                return None
            found.append((kind, len(item)))
            if kind is dict:
                left += *item, *item.values()
            else:
                left += item if kind in (list, tuple) else sorted(item, key=hash)
        elif issubclass(kind, (type, FunctionType, enum.Enum, PurePath)):
            found.append(item)
        else:
            return None
    return found


def _inner(item: Any) -> list[tuple[Any, Any]]:
    """The containers in a container, each with its key."""
    pairs = item.items() if type(item) is dict else enumerate(item)
    return [(key, it) for key, it in pairs if type(it) in _CONTAINERS]


def _all_inner(item: Any) -> list[object]:
    found = [item]
    for each in found:
        found += [it for _, it in _inner(each)]
    return found[1:]


def _has_shared_parts(item: object) -> bool:
    *counts, of_none = map(sys.getrefcount, [*_all_inner(item), []])
    return any(count > of_none + 1 for count in counts)


def _take_over(copy: Any, own: Any) -> None:
    """The call may refer to the containers within its copy, so those stay."""
    kept = dict(_inner(copy))
    copy.clear()
    (copy.extend if type(copy) is list else copy.update)(own)
    for key, inner in kept.items():
        is_there = key in copy if type(copy) is dict else key < len(copy)
        if is_there and type(copy[key]) is type(inner) and copy[key] is not inner:
            _take_over(inner, copy[key])
            copy[key] = inner


def _holders(item: object) -> list[tuple[dict[str, Any], str]]:
    return [(space, name) for space in _spaces() for name, it in space.copy().items() if it is item]


def share(_: None, home: str, copy: Any) -> None:
    """The call's copy takes the place and the contents of the module's object, since all the call refers to the copy.

    They stay two if the program has changed its own, or if more than modules' globals refer to the module's.
    """
    module_name, name = home.split(":", 1)
    module = _module(module_name)
    own, alone = getattr(module, name, None), object()
    if module is None or own is copy or type(own) is not type(copy):
        return
    holders, first = _holders(own), _first.setdefault(module, {})
    is_held = sys.getrefcount(own) - sys.getrefcount(alone) != len(holders)
    target, source = (copy, own) if type(copy) in _CONTAINERS else (vars(copy), vars(own))
    if name not in first:
        # Later the functions of earlier tasks may hold it too.
        contents = None if is_held else _contents(own)
        first[name] = None if contents is None or _has_shared_parts(source) else contents
    if first[name] is not None and first[name] == _contents(copy):
        _take_over(target, source)
        for space, key in holders:
            space[key] = copy
