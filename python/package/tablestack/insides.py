"""What objects hold, for the kinds that `imported` compares beside plain data and ordinary instances."""

from __future__ import annotations

import array
import contextlib
import operator
import sys
import zlib
from collections import Counter, OrderedDict, defaultdict, deque
from itertools import chain, repeat
from types import BuiltinFunctionType, FunctionType, MemberDescriptorType, SimpleNamespace
from typing import Any

from .copies import PLAIN
from .uses import is_own_class

_BASES = tuple, list, dict, Counter, OrderedDict, defaultdict, deque, SimpleNamespace
_MOST_CHECKSUMS = 1024

# The memory of the large arrays of the call being loaded, by `id`, each with its constant's id.
brought: dict[int, tuple[Any, bytes]] = {}
# By a constant's id, so that only the first task to bring an array reads it all.
_checksums: dict[bytes, int] = {}


def note_array(constant: bytes, memory: memoryview) -> memoryview:
    brought[id(memory.obj)] = memory.obj, constant
    return memory


def is_array(kind: type) -> bool:
    return kind is getattr(sys.modules.get("numpy"), "ndarray", None)


def is_number(kind: type) -> bool:
    """Whether it is one of numpy's."""
    numpy: Any = sys.modules.get("numpy")
    return kind.__module__ == "numpy" and issubclass(kind, (numpy.number, numpy.bool_))


def bytes_of(kind: type, items: list[Any]) -> int:
    """How many `insides_of` would read."""
    if kind in (bytearray, array.array):
        return sum(memoryview(it).nbytes for it in items)
    return sum(it.nbytes for it in items) if is_array(kind) else 0


def _checksum(item: Any) -> int:
    owner = item
    while is_array(type(owner)):
        owner = owner.base
    memory, constant = brought.get(id(owner.obj if type(owner) is memoryview else owner), (None, b""))
    if not constant or len(memory) != item.nbytes or not item.flags.forc:
        return zlib.crc32(item.ravel("A").view("u1"))
    if constant not in _checksums:
        if len(_checksums) >= _MOST_CHECKSUMS:
            _checksums.clear()
        _checksums[constant] = zlib.crc32(memory)
    return _checksums[constant]


def _is_own(kind: type) -> bool:
    """A compiled class may bear the name of an own module."""
    return is_own_class(kind) and type(vars(kind).get("__new__")) is not BuiltinFunctionType


def _slot_of(item: object, slot: Any) -> tuple[object, ...]:
    try:
        return (slot.__get__(item),)
    except AttributeError:
        return ()


def factory_of(table: defaultdict[Any, Any]) -> object:
    """A lambda travels as a copy."""
    make = table.default_factory
    if type(make) is not FunctionType:
        return make if isinstance(make, type) else getattr(make, "__code__", type(make))
    held = [*(make.__defaults__ or ())]
    for cell in make.__closure__ or ():
        with contextlib.suppress(ValueError):
            held.append(cell.cell_contents)
    return make.__code__, [
        repr(it) if type(it) in PLAIN else it if isinstance(it, type) else None for it in held
    ]


def insides_of(kind: Any, items: list[Any]) -> tuple[list[Any], list[object]] | None:
    """A description of these instances, and the objects to which they refer. `None` if they may hold more than can be seen."""
    if kind in (bytearray, array.array):
        return [(getattr(it, "typecode", ""), len(it), zlib.crc32(it)) for it in items], []
    if is_number(kind):
        return [(it.dtype, it.tobytes()) for it in items], []
    if is_array(kind):
        if any(it.dtype.hasobject or not it.itemsize for it in items):
            return None
        return [(it.dtype, it.shape, it.flags.fnc, _checksum(it)) for it in items], []
    # Classes such as `ABC` and `Generic` have no state.
    others = [it for it in kind.__mro__ if not _is_own(it) and it.__basicsize__ > object.__basicsize__]
    if not all(it in _BASES for it in others) or not (others or _is_own(kind)) or hasattr(kind, "__del__"):
        return None
    described: list[Any] = []
    held: list[object] = []
    if others and (base := others[0]) is not SimpleNamespace:
        described += map(base.__len__, items)
        described += map(operator.attrgetter("maxlen"), items) if base is deque else ()
        described += map(factory_of, items) if base is defaultdict else ()
        held += chain.from_iterable(map(base.__iter__, items))
        held += chain.from_iterable(map(base.values, items)) if issubclass(base, dict) else ()
    for owner in filter(_is_own, kind.__mro__):
        for slot in vars(owner).values():
            if type(slot) is MemberDescriptorType:
                described += map(len, values := [*map(_slot_of, items, repeat(slot))])
                held += chain.from_iterable(values)
    if kind.__dictoffset__:
        held += map(object.__getattribute__, items, repeat("__dict__"))
    return described, held
