"""Gives `None` one hash in all interpreters, since tasks may share out keys by their hashes.

Before Python 3.12 its hash is its address, which `PYTHONHASHSEED` does not reach.
"""

from __future__ import annotations

import contextlib
import gc
import itertools
import sys
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any

from . import _native

# The place of `tp_hash` among the words of a type.
_HASH_SLOT = 15
_WITHOUT_NONE = frozenset({str, int, bytes, type})
_HOLDERS = frozenset({dict, tuple})


def settle_hash_of_none() -> None:
    """Comes before any task. What is already filed under the old hash is filed anew, or else the old hash stays."""
    if sys.version_info >= (3, 12) or sys.implementation.name != "cpython":
        return
    # A Python may have been built without `ctypes`.
    with contextlib.suppress(ImportError):
        from ctypes import c_void_p, cast, pythonapi, sizeof

        slot = c_void_p.from_address(id(type(None)) + _HASH_SLOT * sizeof(c_void_p))
        if (by_address := slot.value) != cast(pythonapi._Py_HashPointer, c_void_p).value:
            return
        tables = [it for it in _tables() if not _WITHOUT_NONE.issuperset(map(type, _kind(it).__iter__(it)))]
        tables = list(filter(_finds_its_keys, tables))
        slot.value = _native.hash_of_none()
        upset = list(itertools.filterfalse(_finds_its_keys, tables))
        if any(isinstance(it, OrderedDict) for it in upset):
            slot.value = by_address
            return
        # A frozen set may itself be a key, so those come first.
        for table in filter(lambda it: isinstance(it, frozenset), upset):
            # The two kinds of set are alike in memory.
            its_type = c_void_p.from_address(id(table) + sizeof(c_void_p))
            frozen, its_type.value = its_type.value, id(set)
            _file_anew(table)
            its_type.value = frozen
        for table in itertools.filterfalse(_finds_its_keys, tables):
            _file_anew(table)


def _file_anew(table: Any) -> None:
    entries = list(dict.items(table) if isinstance(table, dict) else set.__iter__(table))
    _kind(table).clear(table)
    _kind(table).update(table, entries)


def _kind(table: object) -> Any:
    """A subclass's own methods may do anything."""
    return dict if isinstance(table, dict) else set if isinstance(table, set) else frozenset


def _finds_its_keys(table: Any) -> bool:
    try:
        return all(_kind(table).__contains__(table, key) for key in list(_kind(table).__iter__(table)))
    except Exception:
        return False


def _tables() -> Iterator[Any]:
    """All dicts and sets. The collector knows every set, but not the dicts and tuples of plain values."""
    level, met = gc.get_objects(), set[int]()
    while level:
        yield from [it for it in level if issubclass(type(it), (dict, set, frozenset))]
        parts = gc.get_referents(*level)
        hidden = {id(it): it for it in parts if type(it) in _HOLDERS and not gc.is_tracked(it)}
        level = [hidden[key] for key in hidden.keys() - met]
        met.update(hidden)
