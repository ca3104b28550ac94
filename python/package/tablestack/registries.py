"""Has a module's registry hold a script's class in a task as it does in the program.

A module's hook runs on the copy of a class without its keywords and methods, and `__set_name__` and an enum's constructor do
not run at all. So the copy brings a digest of each table that those name, and its own entries there. If the hook files the
copy as the program's table does not, that is undone, and the entries take its place. If they cannot, a task that uses the table fails.
A decorator does not run either, so the entries that `registered` finds travel too. These last for one call.
"""

from __future__ import annotations

import abc
import contextlib
import dataclasses
import enum
import functools
import operator
import sys
import weakref
import zlib
from collections.abc import Container, Iterator
from types import FunctionType, MethodType
from typing import Any, NamedTuple

from . import loans, needed, own_code, registered
from .errors import Error
from .registered import LISTED, MAPS, MEMBER, MOST_ENTRIES, SETS, TABLES, Entry
from .uses import Way, is_own_class, used_by

_DEPTH = 3


class Filing(NamedTuple):
    # For each table: its way, the digests of its entries in order, and whether all the class's entries travel, if it has any.
    digests: list[tuple[Way, tuple[int, ...], bool | None]]
    entries: list[tuple[Way, tuple[int, ...], list[Entry]]]


# For each class, its tables. With them go its filing, and their sizes at the time.
_tables: weakref.WeakKeyDictionary[type, list[Way]] = weakref.WeakKeyDictionary()
_filings: weakref.WeakKeyDictionary[type, tuple[list[int], Filing]] = weakref.WeakKeyDictionary()
# For each class, the tables and the like that hold it otherwise. A copy brings these.
_holders: weakref.WeakKeyDictionary[type, list[Way]] = weakref.WeakKeyDictionary()
# What the call being loaded has for modules that were not imported when its classes were.
waiting: list[tuple[type, Way, tuple[int, ...], list[Entry], bool]] = []
# The tables of this process that are wrong, each with a class that it has wrongly.
misfiled: dict[Way, str] = {}


def _table_at(way: Way) -> Any:
    return found if isinstance(found := registered.at(way), TABLES) else []


def _is_installed_with_keywords(hook: object) -> bool:
    """Other hooks of installed packages are left alone, since their tables are mostly caches."""
    if type(hook) is not classmethod or type(function := hook.__func__) is not FunctionType:
        return False
    space, code = function.__globals__, function.__code__
    is_installed = own_code.is_unknown(space) and own_code.is_installed(str(space.get("__file__")))
    return is_installed and code.co_argcount + code.co_kwonlyargcount > 1


def _find_tables(kind: type) -> list[Way]:
    methods = "__init_subclass__", *(("__new_member__", "__init__") if issubclass(kind, enum.Enum) else ())
    owners = [(kind, methods), (type(kind), ("__new__", "__init__"))]
    owners += [(it, ("__set_name__",)) for it in dict.fromkeys(map(type, vars(kind).values()))]
    roots: list[object] = []
    for owner, names in owners:
        of_modules = [it for it in owner.__mro__ if it.__module__ != "__main__" and is_own_class(it)]
        if hooks := [
            vars(it)[name] for it in of_modules if it is not kind for name in names if name in vars(it)
        ]:
            roots += *hooks, owner, *kind.__bases__
    packages = set()
    for base in kind.__mro__[1:]:
        if _is_installed_with_keywords(hook := vars(base).get("__init_subclass__")):
            roots += hook, kind, *kind.__bases__
            packages.add(base.__module__.partition(".")[0])
    used = used_by(roots, packages=packages).values()
    found = [(it, way) for it, way in used if way and way[0] != "__main__"]
    return sorted(way for it, way in found if _table_at(way) is it)


def _entries(table: Any, depth: int = _DEPTH) -> Iterator[Entry]:
    if len(table) > MOST_ENTRIES:
        return
    if not isinstance(table, MAPS):
        yield from (((LISTED if isinstance(table, list) else MEMBER,), it) for it in [*table])
        return
    for key, value in [*table.items()]:
        yield (key,), value
        if depth and isinstance(value, TABLES):
            yield from (((key, *keys), it) for keys, it in _entries(value, depth - 1))


def _describe(item: Any, depth: int = _DEPTH) -> str:
    """Instances other than records are left out, since the program may have used them since the class was filed."""
    if type(item) in (str, bytes, int, float, bool):
        return ascii(item)
    if type(item) is tuple and depth:
        return ",".join([_describe(it, depth - 1) for it in item])
    if isinstance(item, (type, FunctionType, MethodType)):
        return f"<{getattr(item, '__qualname__', '')}>"
    if isinstance(item, enum.Enum):
        return f"{_describe(type(item))}.{item._name_}"
    if dataclasses.is_dataclass(item):
        item = tuple(getattr(item, it.name, None) for it in dataclasses.fields(item))
    if isinstance(item, tuple) and depth:
        return ",".join(_describe(it, depth - 1) for it in item)
    return ""


def _digest(entry: Entry) -> int:
    return zlib.crc32(f"{_describe(entry[0])}={_describe(entry[1])}".encode())


def _is_own_attribute(item: object) -> bool:
    """Whether a class that has it shares it with nothing else, as it might a number."""
    return type(item) is FunctionType or hasattr(type(item), "__set_name__")


def _is_part(item: Any, kind: type) -> bool:
    """Whether it is the class, a member, or an attribute that is no mere value."""
    item = item.__func__ if type(item) is MethodType and item.__self__ is not kind else item
    if item is kind or type(item) is MethodType or type(item) is kind and isinstance(item, enum.Enum):
        return True
    return _is_own_attribute(item) and any(
        it is item or type(it) is staticmethod and it.__func__ is item for it in vars(kind).values()
    )


def _mentions(item: Any, kind: type) -> bool:
    if dataclasses.is_dataclass(item) and any(it is kind for it in getattr(item, "__dict__", {}).values()):
        return True
    if isinstance(item, tuple):
        return any(_mentions(it, kind) for it in item)
    return _is_part(item, kind) or type(item) is kind or type(item) is str and item == kind.__name__


def _can_travel(item: Any, kind: type) -> bool:
    if isinstance(item, tuple):
        return all(_can_travel(it, kind) for it in item)
    is_plain = type(item) in (int, float, str, bytes, bool) or any(
        item is it for it in (None, LISTED, MEMBER)
    )
    is_known = isinstance(item, (type, enum.Enum)) and getattr(item, "__module__", "") != "__main__"
    return is_plain or is_known or _is_part(item, kind)


def _needs_its_constructor(item: object, kind: type) -> bool:
    """A hook that makes such an instance of the copy makes it without. A dataclass gets its own only after the hook."""
    has_own = type(item) is kind and "__init__" in vars(kind) and not isinstance(item, enum.Enum)
    return has_own and bool(getattr(item, "__dict__", None)) and not dataclasses.is_dataclass(kind)


def filing_of(kind: type) -> Filing | None:
    if (ways := _tables.get(kind)) is None:
        ways = _tables[kind] = _find_tables(kind)
    if (holders := _holders.get(kind)) is None:
        holders = _holders[kind] = registered.ways_to(kind)
    if not ways and not holders:
        return None
    digests, entries = _filing_by_hooks(kind, ways)
    return Filing(digests, [*entries, *_held(kind, holders, ways)])


def _filing_by_hooks(kind: type, ways: list[Way]) -> Filing:
    sizes = [len(_table_at(way)) for way in ways]
    if (known := _filings.get(kind)) and known[0] == sizes:
        return known[1]
    filing = Filing([], [])
    for way in ways:
        if len(table := _table_at(way)) < MOST_ENTRIES // 2:
            entries = [*_entries(table)]
            digests = tuple(_digest(it) for it in entries if not _needs_its_constructor(it[1], kind))
            own = [it for it in entries if _mentions(it, kind) and not isinstance(it[1], TABLES)]
            sent = [it for it in own if _can_travel(it, kind)]
            filing.digests.append((way, digests, len(sent) == len(own) if own else None))
            filing.entries.append((way, digests, sent))
    _filings[kind] = sizes, filing
    return filing


def _held(
    kind: type, holders: list[Way], ways: list[Way]
) -> Iterator[tuple[Way, tuple[int, ...], list[Entry]]]:
    """The program may change these between any two calls."""
    for way in holders:
        table = _table_at(way)
        if registered.is_dispatcher(holder := registered.at(way)) and kind in holder.registry:
            yield way, (), [((kind,), holder.registry[kind])]
        elif not any(_table_at(it) is table for it in ways):
            sent = [it for it in registered.entries_for(table, kind) if _can_travel(it, kind)]
            yield way, (*map(_digest, _entries(table)),) if sent else (), sent


class Tables:
    """A module's tables, as they were before a class was made."""

    def __init__(self, digests: list[tuple[Way, tuple[int, ...], bool | None]]) -> None:
        self._tables = []
        for way, wanted, has_entries in digests:
            entries = [*_entries(table := _table_at(way))]
            copies = [(it, it.copy()) for it in (table, *(it for _, it in entries)) if isinstance(it, TABLES)]
            self._tables.append((way, {*wanted, *map(_digest, entries)}, has_entries, copies))

    def undo_misfiling(self, kind: type) -> None:
        for way, right, has_entries, copies in self._tables:
            if not (wrong := [it for it in _entries(_table_at(way)) if _digest(it) not in right]):
                continue
            if has_entries is False or has_entries is None and not any(_mentions(it, kind) for it in wrong):
                misfiled[way] = kind.__qualname__
                continue
            for table, before in copies:
                loans.refill(table, before)


def require_unused(used: Container[int]) -> None:
    for way, name in misfiled.items():
        if id(_table_at(way)) in used:
            raise Error(
                f"{'.'.join(way)} would get other entries for the class {name} here than where that was defined, "
                "since its module's hook lacks the class's keywords and methods; define the class in a module"
            )


def file(
    kind: type, filed: list[tuple[Way, tuple[int, ...], list[Entry]]], hooked: list[Way], is_value: bool
) -> None:
    """Comes when the copy is whole. `hooked` has the tables that its hooks name.

    A value's entries in other tables are those of an earlier call, and the program may have changed these since.
    """
    _holders[kind] = [way for way, _, _ in filed]
    for way, digests, entries in filed:
        # A dispatcher's entry has no digests.
        if is_value and digests and way not in hooked:
            continue
        if way[0] in sys.modules:
            _file_at(kind, way, digests, entries, way not in hooked)
        elif needed.codes is not None:
            waiting.append((kind, way, digests, entries, way not in hooked))


def file_waiting() -> None:
    """Comes once the call is whole."""
    for kind, way, digests, entries, is_lent in waiting:
        if needed.module(way[0]):
            _file_at(kind, way, digests, entries, is_lent)


def _file_at(kind: type, way: Way, digests: tuple[int, ...], entries: list[Entry], is_lent: bool) -> None:
    if isinstance(holder := registered.at(way), abc.ABCMeta):
        abc.ABCMeta.register(holder, kind)
    elif registered.is_dispatcher(holder):
        for _, function in entries:
            holder.register(kind, function)
    elif isinstance(holder, TABLES) and entries:
        _file(holder, digests, entries, is_lent)


def _has_same_classes(one: Any, other: Any) -> bool:
    """A digest has only their names, which a class that is defined again shares."""
    if type(one) is tuple and type(other) is tuple:
        return all(map(_has_same_classes, one, other))
    return one is other or not isinstance(one, type)


def _file(table: Any, digests: tuple[int, ...], entries: list[Entry], is_lent: bool) -> None:
    """Adds those that the table lacks. Classes are loaded in any order, so it also restores that of their definitions."""
    present: dict[int, list[Entry]] = {}
    for entry in _entries(table):
        present.setdefault(_digest(entry), []).append(entry)
    for keys, value in entries:
        # Each task brings the class's attributes anew.
        is_renewed = keys[-1] not in (LISTED, MEMBER) and _is_own_attribute(value)
        alike = present.get(_digest((keys, value)), ())
        if any(_has_same_classes((keys, value), it) for it in alike) and not is_renewed:
            continue
        holder = table
        for key, next in zip(keys, keys[1:]):
            empty: object = [] if next is LISTED else set() if next is MEMBER else {}
            holder = loans.group_in(holder, key, empty) if is_lent else holder.setdefault(key, empty)
        if is_lent:
            loans.note_entry(holder, keys[-1], value)
        if isinstance(holder, MAPS):
            holder[keys[-1]] = value
        else:
            (holder.append if isinstance(holder, list) else holder.add)(value)
    places = {digest: place for place, digest in enumerate(digests)}
    for path in {keys[:depth] for keys, _ in entries for depth in range(len(keys))}:
        # A digest tells apart only some kinds of key, so an entry that seemed present may lie under another.
        with contextlib.suppress(KeyError):
            _sort(functools.reduce(operator.getitem, path, table), path, places, is_lent)


def _sort(table: Any, path: tuple[Any, ...], places: dict[int, int], is_lent: bool) -> None:
    """`path` leads to it from the outermost table."""
    top = [] if isinstance(table, SETS) else [*_entries(table, 0)]
    order = [places.get(_digest(((*path, *keys), it)), -1) for keys, it in top]
    if -1 not in order and len({*order}) == len(order) and order != sorted(order):
        if is_lent:
            loans.note_order(table)
        top = [top[it] for it in sorted(range(len(top)), key=order.__getitem__)]
        loans.refill(
            table, [it for _, it in top] if isinstance(table, list) else {key: it for (key,), it in top}
        )
