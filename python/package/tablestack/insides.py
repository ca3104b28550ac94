"""What an object holds, for the kinds that `imported` compares beside plain data and ordinary instances."""

from __future__ import annotations

import array
import sys
import zlib
from collections import Counter, OrderedDict, defaultdict, deque
from types import BuiltinFunctionType, MemberDescriptorType
from typing import Any

from .uses import is_own_class

_BASES = tuple, list, dict, Counter, OrderedDict, defaultdict, deque, object


def is_array(item: object) -> bool:
    return type(item) is getattr(sys.modules.get("numpy"), "ndarray", None)


def bytes_of(item: Any) -> int:
    """How many `insides_of` would read."""
    if is_array(item):
        return int(item.nbytes)
    return memoryview(item).nbytes if type(item) in (bytearray, array.array) else 0


def is_number(kind: type) -> bool:
    """Whether it is one of numpy's."""
    numpy: Any = sys.modules.get("numpy")
    return kind.__module__ == "numpy" and issubclass(kind, (numpy.number, numpy.bool_))


def _is_own(kind: type) -> bool:
    """A compiled class may bear the name of an own module."""
    return is_own_class(kind) and type(vars(kind).get("__new__")) is not BuiltinFunctionType


def insides_of(item: Any) -> tuple[object, list[object]] | None:
    """A description, and the objects to which it refers. `None` means that it may hold more than can be seen."""
    kind = type(item)
    if kind in (bytearray, array.array):
        return (getattr(item, "typecode", ""), len(item), zlib.crc32(item)), []
    if is_array(item) or is_number(kind):
        if item.dtype.hasobject or not item.itemsize:
            return None
        return (item.dtype, item.shape, item.flags.fnc, zlib.crc32(item.ravel("A").view("u1"))), []
    # Classes such as `ABC` and `Generic` have no state.
    others = [it for it in kind.__mro__ if not _is_own(it) and it.__basicsize__ > object.__basicsize__]
    if not all(it in _BASES for it in others) or not (others or _is_own(kind)):
        return None
    if hasattr(kind, "__del__"):
        return None
    base: Any = others[0] if others else object
    held = [*base.__iter__(item)] if others else []
    held += base.values(item) if issubclass(base, dict) else []
    described: list[object] = [len(held), item.maxlen if base is deque else None]
    for owner in filter(_is_own, kind.__mro__):
        for name, slot in vars(owner).items():
            if type(slot) is MemberDescriptorType:
                try:
                    held.append(slot.__get__(item))
                except AttributeError:
                    described.append(name)
    if kind.__dictoffset__:
        held.append(object.__getattribute__(item, "__dict__"))
    return described, held
