"""Pickles a class that no worker can import, so that `copies` can rebuild it as it is.

The pickle calls only cloudpickle's functions, and what those lack goes in arguments that they ignore.
So the packages of earlier releases load it too.
"""

from __future__ import annotations

import abc
import copy
import enum
import operator
import re
import types
from collections.abc import Iterator
from types import BuiltinFunctionType, FunctionType, MemberDescriptorType
from typing import Any

from cloudpickle import cloudpickle

from . import copies, registries
from .uses import is_own_class

# What loading an instance may call, in the order in which it is put in place.
_FOR_INSTANCES = (
    *("__hash__", "__eq__", "__setstate__", "__setattr__", "__new__"),
    *("__setitem__", "append", "extend", "__reduce__"),
)
_SIMPLE_TYPES = frozenset({int, float, complex, str, bytes, tuple})
_OF_EVERY_MEMBER = frozenset({"_name_", "__objclass__", "_sort_order_", "_inverted_"})


class Step:
    """Loads as what this call returns."""

    def __init__(self, function: Any, *arguments: object) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> Any:
        return self._reduced

    def __call__(self) -> None:
        """pickle requires this of a step that gives another its function."""


def after(steps: list[Step], item: object) -> object:
    """Loads as `item`, once the steps have been taken."""
    return Step(operator.getitem, (*steps, item), -1) if steps else item


def travels(kind: type) -> bool:
    return bool(kind.__flags__ & copies.IS_HEAP_TYPE) and not cloudpickle._should_pickle_by_reference(kind)


def reduce(kind: Any) -> Any:
    if not travels(kind):
        return cloudpickle._class_reduce(kind)
    if "__init_subclass__" not in vars(kind):
        return _reduce(kind)
    # Another thread may have muted it.
    with copies.lock:
        return _reduce(kind)


def _reduce(kind: Any) -> Any:
    copies.track(kind)
    make, arguments, (unordered, _), _, _, fill = cloudpickle._dynamic_class_reduce(kind)
    is_enum, own = issubclass(kind, enum.Enum), vars(kind)
    attributes = {
        name: unordered.get(name, it)
        for name, it in own.items()
        if name in unordered or _is_of_a_base_too(kind, name, it)
    }
    steps = [
        Step(fill, kind, ({name: attributes[name] for name in names}, {"is_early": True}))
        for names in _needed_by_instances(kind, attributes)
    ]
    extra: dict[str, Any] = {"qualname": kind.__qualname__}
    last: dict[str, Any] = {}
    if filing := registries.filing_of(kind):
        extra["registries"], last["registries"] = filing
    if is_enum:
        extra |= _outline_of_enum(kind)
        steps.insert(0, Step(fill, kind, ({}, {"is_early": True, **_members(kind)})))
    elif types.resolve_bases(arguments[2]) == kind.__bases__:
        arguments[3].update(_body(kind, attributes))
    return make, (*arguments[:-1], extra), after(steps, (attributes, last)), None, None, fill


def _is_of_a_base_too(kind: type, name: str, item: object) -> bool:
    """cloudpickle leaves these out. Names such as `_member_type_` are `enum`'s own, which it makes again."""
    if issubclass(kind, enum.Enum) and name[:1] == name[-1:] == "_" and name[:2] != "__":
        return False
    return any(name in vars(base) and vars(base)[name] is item for base in kind.__bases__)


def _is_data(item: Any, depth: int = 8) -> bool:
    if type(item) in (tuple, list, set, frozenset, dict) and depth:
        return all(_is_data(it, depth - 1) for it in (item.items() if type(item) is dict else item))
    if isinstance(item, (type, enum.Enum)):
        return not travels(item if isinstance(item, type) else type(item))
    return type(item) in copies.PLAIN or type(item) is re.Pattern


def _body(kind: type, attributes: dict[str, Any]) -> dict[str, Any]:
    """What the class must have from the start: its slots, and the data by which a module's hook may file it.

    The hook gets copies, since what it does to the class has come along.
    """
    own, body = vars(kind), {}
    metas = [it for it in type(kind).__mro__ if it not in (type, abc.ABCMeta, object)]
    has_hook = any("__init_subclass__" in vars(it) and not travels(it) for it in kind.__mro__[1:-1])
    # A metaclass that builds its classes would build on what it has built already.
    builds = any(vars(it).keys() & {"__new__", "__prepare__"} for it in metas)
    # One of the user's own may take the data for a sign that the methods are there. `registries` serves that instead.
    files = any("__init__" in vars(it) and not travels(it) and not is_own_class(it) for it in metas)
    if not builds and (has_hook and not metas or files):
        names = [name for name in attributes if name[:2] != "__" and name != "_abc_impl"]
        body = {name: copy.deepcopy(attributes[name]) for name in names if _is_data(attributes[name])}
        body |= {"__doc__": kind.__doc__} if type(own.get("__doc__")) is str else {}
    if "__slots__" in own:
        slots = [name for name, it in own.items() if _is_slot(kind, name, it)]
        if slots or "__dict__" not in own:
            body["__slots__"] = (*slots, *(name for name in ("__dict__", "__weakref__") if name in own))
    return body


def _is_slot(kind: type, name: str, item: Any) -> bool:
    return type(item) is MemberDescriptorType and item.__objclass__ is kind and item.__name__ == name


def _needed_by_instances(kind: type, attributes: dict[str, Any]) -> Iterator[list[str]]:
    """The other attributes may lead to instances, such as the keys of a table, which are loaded before the class is whole."""
    seen: set[str] = set()
    spaces = [vars(it) for it in kind.__mro__ if it.__flags__ & copies.IS_HEAP_TYPE]
    for first in _FOR_INSTANCES:
        if not any(first in space for space in spaces):
            continue
        left, names = [first, "__init__"] if first == "__reduce__" else [first], []
        while left:
            if (name := left.pop()) not in seen:
                seen.add(name)
                names += [name] if name in attributes and not name.startswith("_abc_") else []
                left += [it for space in spaces for it in _names_in(space.get(name))]
        if names:
            yield names


def _names_in(item: Any) -> list[str]:
    if inner := {property: "fget", classmethod: "__func__", staticmethod: "__func__"}.get(type(item)):
        item = getattr(item, inner)
    elif type(item).__name__ == "cached_property":
        item = getattr(item, "func", None)
    codes = [item.__code__] if type(item) is FunctionType else []
    for code in codes:
        codes += [it for it in code.co_consts if type(it) is types.CodeType]
    return [name for code in codes for name in code.co_names]


def _outline_of_enum(kind: Any) -> dict[str, Any]:
    """Its members and aliases, each with what its built-in type holds. That need not be its value."""
    base = next(it for it in kind.__mro__ if type(vars(it).get("__new__")) is BuiltinFunctionType)
    if base is not object and base not in _SIMPLE_TYPES:
        return {}
    members = [
        (name, it._value_, () if base is object else base.__getnewargs__(it))
        for name, it in kind._member_map_.items()
    ]
    keywords = {"boundary": kind._boundary_} if hasattr(kind, "_boundary_") else {}
    return {"meta": type(kind), "base": base, "members": members, "keywords": keywords}


def _members(kind: Any) -> dict[str, Any]:
    named = {name: it for name, it in kind._member_map_.items() if it._name_ == name}
    values = [(value, it._name_) for value, it in [*kind._value2member_map_.items()] if it._name_ in named]
    members = {
        name: {key: it for key, it in vars(member).items() if key not in _OF_EVERY_MEMBER}
        for name, member in named.items()
    }
    return {"members": members, "values": values}
