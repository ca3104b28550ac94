"""Pickles what the decorators of `functools` make of a script's functions. cloudpickle fails on them.

Each is made anew from the function that it wraps, so a cache begins empty in each task.
"""

from __future__ import annotations

import functools
import sys
from types import FunctionType
from typing import Any

_CACHE = type(functools.cache(abs))
# All the functions that `singledispatch` makes have this code, and these attributes.
_DISPATCHING = functools.singledispatch(abs).__code__  # type: ignore[attr-defined]
_OF_DISPATCHING = {"register", "dispatch", "registry", "_clear_cache"}

TYPES = frozenset({FunctionType, _CACHE, functools.cached_property, functools.singledispatchmethod})


def reduce(item: Any) -> Any:
    """For an object of one of the `TYPES`. `None` leaves it to cloudpickle."""
    kind = type(item)
    if kind is FunctionType and item.__code__ is not _DISPATCHING:
        return None
    if kind is functools.cached_property:
        # Before Python 3.12 it holds a lock.
        return kind, (item.func,), {"attrname": item.attrname}
    if kind is functools.singledispatchmethod:
        return kind, (item.func,), {"dispatcher": item.dispatcher}
    if _is_importable(item):
        return None
    if kind is _CACHE:
        attributes = {name: it for name, it in vars(item).items() if name != "cache_parameters"}
        return _cached, (item.__wrapped__, item.cache_parameters()), attributes
    attributes = {name: it for name, it in vars(item).items() if name not in _OF_DISPATCHING}
    state = dict(item.registry), attributes
    return functools.singledispatch, (item.__wrapped__,), state, None, None, _register


def _is_importable(item: Any) -> bool:
    """Whether a worker finds it by its name. A cache of a `partial` has none."""
    found: object = sys.modules.get(item.__module__)
    for step in getattr(item, "__qualname__", "").split("."):
        found = getattr(found, step, None)
    return found is item and item.__module__ != "__main__"


def _cached(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _register(dispatching: Any, state: tuple[dict[type, Any], dict[str, Any]]) -> None:
    registry, attributes = state
    for kind, function in registry.items():
        dispatching.register(kind, function)
    vars(dispatching).update(attributes)
