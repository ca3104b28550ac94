"""Loads the classes that travel by value. A process has one of each, as if it had imported the script.

A class is copied, and not defined again: what its script's hooks, metaclass and enum constructors have done has come
along, so they do not run. Those of a module do, since a module's state does not travel.
"""

from __future__ import annotations

import abc
import contextlib
import enum
import os
import pickle
import sys
import threading
import types
import uuid
import weakref
from collections.abc import Iterable, Iterator
from typing import IO, Any

from cloudpickle import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS as _ids
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID as _by_id

from . import loans, registries
from .uses import Way

# Values of these types have no parts and cannot change.
PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
IS_HEAP_TYPE = 1 << 9
# A metaclass is called with itself, a name, bases and a body.
_USUAL_ARGUMENTS = 4
# Every pickle that has such a class has this.
MARK = b"_class_setstate"

# Held while a value's classes are being made, so that no other value takes half of one for whole.
lock = threading.RLock()
# The ids of a script's classes have this, and their names, so that another run of the script knows them.
_run = uuid.uuid4().hex
# The last copy of a script's class, by its name.
_by_name: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()
# The classes of earlier tasks, by id. A module holds them, or their instances.
_kept: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()
# For each copy, the attributes that it was made with, and what cannot be changed afterwards.
_outlines: weakref.WeakKeyDictionary[type, tuple[frozenset[str], object]] = weakref.WeakKeyDictionary()
# The loads that have not ended.
_loads: set[Load] = set()


def _of_script(name: str) -> type | None:
    found: Any = sys.modules.get("__main__")
    if getattr(found, "__package__", None) == __package__:
        return None
    for step in name.split("."):
        found = getattr(found, "__dict__", {}).get(step)
    if isinstance(found, type) and (found.__module__, found.__qualname__) == ("__main__", name):
        return found
    return None


def track(kind: type) -> None:
    """cloudpickle gives any other class a random id."""
    with cloudpickle._DYNAMIC_CLASS_TRACKER_LOCK:
        if ":" not in _ids.get(kind, "") and _of_script(kind.__qualname__) is kind:
            id = f"{uuid.uuid4().hex}:{_run}:{kind.__qualname__}"
            _by_id[id], _ids[kind] = kind, id


def _find(id: str) -> type | None:
    """A class that one run has defined twice, as a notebook may, is two classes."""
    found: type | None = _by_id.get(id, _kept.get(id))
    if found is not None or ":" not in id:
        return found
    _, run, name = id.split(":", 2)
    if run != _run and (found := _of_script(name)) is not None:
        return found
    found = _by_name.get(name)
    return found if found is not None and f":{run}:" not in _ids.get(found, "") else None


def _is_of_a_script(kind: type) -> bool:
    return kind in _ids or kind.__module__ == "__main__"


def _of_modules(meta: type, name: str) -> Any:
    """The metaclass's method of this name, but for what a script has put over it, unless it needs a keyword from that."""
    method = getattr(next(it for it in meta.__mro__ if name in vars(it) and not _is_of_a_script(it)), name)
    code = getattr(method, "__code__", None)
    if code and _is_of_a_script(meta):
        lacks_keyword = code.co_kwonlyargcount > len(method.__kwdefaults__ or ())
        if lacks_keyword or code.co_argcount - len(method.__defaults__ or ()) > _USUAL_ARGUMENTS:
            return getattr(meta, name)
    return method


@contextlib.contextmanager
def _muted(bases: Iterable[type]) -> Iterator[None]:
    """This thread passes over each `__init_subclass__` of a script. Python has no way to make a class without."""
    name, thread = "__init_subclass__", threading.get_ident()
    hooks = {it: vars(it)[name] for base in bases for it in base.__mro__ if name in vars(it)}
    hooks = {it: hook for it, hook in hooks.items() if _is_of_a_script(it)}

    def stand_in(owner: Any) -> Any:
        def hook(kind: type, /, **keywords: object) -> None:
            if threading.get_ident() == thread:
                super(owner, kind).__init_subclass__(**keywords)
            else:
                hooks[owner].__get__(None, kind)(**keywords)

        return classmethod(hook)

    with lock:
        try:
            for owner in hooks:
                type.__setattr__(owner, name, stand_in(owner))
            yield
        finally:
            for owner, hook in hooks.items():
                type.__setattr__(owner, name, hook)


def _make_class(
    meta: type, name: str, given: Any, body: Iterable[tuple[str, object]], **keywords: object
) -> Any:
    bases = types.resolve_bases(given)
    # `NamedTuple` and `TypedDict` stand for bases with a metaclass of their own.
    meta = next((type(it) for it in bases if not issubclass(meta, type(it))), meta)
    space = _of_modules(meta, "__prepare__")(name, bases)
    for key, item in body:
        space[sys.intern(key)] = item
    if bases is not given:
        space["__orig_bases__"] = given
    with _muted(bases):
        kind = _of_modules(meta, "__new__")(meta, name, bases, space, **keywords)
    if isinstance(kind, meta):
        _of_modules(meta, "__init__")(kind, name, bases, space, **keywords)
    return kind


class Load:
    """Makes the classes of one call or value. A value changes no class that is there."""

    def __init__(self, is_value: bool) -> None:
        self._is_value = is_value
        # Each with the tables that its hooks name.
        self._filled: dict[type, list[Way]] = {}
        self._unfinished: dict[type, str] = {}

    def __enter__(self) -> Load:
        _loads.add(self)
        return self

    def __exit__(self, *_: object) -> None:
        self.abandon()

    def abandon(self) -> None:
        for kind, id in self._unfinished.items():
            _by_id.pop(id, None)
            if _by_name.get(kind.__qualname__) is kind:
                del _by_name[kind.__qualname__]
        _loads.discard(self)

    def make_class(self, meta: type, name: str, bases: Any, body: dict[str, Any], id: str, extra: Any) -> Any:
        def make() -> Any:
            kind = _make_class(meta, name, bases, body.items())
            if extra:
                type.__setattr__(kind, "__qualname__", extra["qualname"])
            return kind

        constants = [name for name in body if not name.startswith("__")]
        return self._get(id, (_identify(meta, *bases), body.get("__slots__")), make, constants, extra)

    def make_enum(
        self, bases: Any, name: str, qualname: str, values: Any, module: str, id: str, extra: Any
    ) -> Any:
        def make() -> Any:
            if members is None:
                return cloudpickle._make_skeleton_enum(bases, name, qualname, values, module, None, None)
            kind = _make_enum(meta, name, bases, extra["base"], members, extra["keywords"])
            type.__setattr__(kind, "__module__", module)
            type.__setattr__(kind, "__qualname__", qualname)
            return kind

        members, meta = (extra or {}).get("members"), (extra or {}).get("meta", type(bases[-1]))
        held = [(name, repr(data)) for name, _, data in members] if members else [*values]
        return self._get(id, (_identify(meta, *bases), held), make, (), extra)

    def _get(self, id: str, shape: object, make: Any, constants: Iterable[str], extra: Any) -> Any:
        kind = _find(id)
        is_current = kind is not None and (kind not in _outlines or _by_id.get(_ids[kind]) is kind)
        if kind is not None and (kind in self._filled or is_current and self._is_value):
            return kind
        if kind is None or kind not in _outlines or _outlines[kind][1] != shape:
            tables = registries.Tables((extra or {}).get("registries", ()))
            tables.undo_misfiling(kind := make())
            _outlines[kind] = frozenset(vars(kind)).difference(constants), shape
        elif isinstance(kind, abc.ABCMeta):
            kind._abc_registry_clear()  # type: ignore[attr-defined]
            kind._abc_caches_clear()  # type: ignore[attr-defined]
        self._filled[kind] = [way for way, _, _ in (extra or {}).get("registries", ())]
        self._unfinished[kind] = id
        _by_id[id], _ids[kind] = kind, id
        if ":" in id:
            _by_name[kind.__qualname__] = kind
        return kind

    def fill(self, kind: Any, state: tuple[dict[str, Any], dict[str, Any]]) -> Any:
        if kind not in self._filled:
            return kind
        attributes, extra = state
        if "members" in extra:
            _fill_members(kind, extra["members"], extra["values"])
        if not extra.get("is_early"):
            # What has come early goes back to its place, and what an earlier task has added goes.
            for name in vars(kind).keys() - _outlines[kind][0]:
                _of_modules(type(kind), "__delattr__")(kind, name)
            self._unfinished.pop(kind, None)
        members, assign = vars(kind).get("_member_map_", ()), _of_modules(type(kind), "__setattr__")
        for name, item in attributes.items():
            if name == "_abc_impl":
                for virtual in item:
                    abc.ABCMeta.register(kind, virtual)
            elif name not in members:
                assign(kind, name, item)
        if not extra.get("is_early"):
            registries.file(kind, extra.get("registries", ()), self._filled[kind], self._is_value)
        return kind


def _identify(*bases: object) -> list[int]:
    """To hold the bases would keep a class alive, through any registry of theirs. It holds them itself."""
    return [id(it if isinstance(it, type) else getattr(it, "__origin__", it)) for it in bases]


def _make_enum(
    meta: type, name: str, bases: Any, base: Any, members: list[Any], keywords: dict[str, object]
) -> Any:
    left = iter(members)

    def new(kind: type, *_: object) -> object:
        _, value, data = next(left)
        member = base.__new__(kind, *data)
        object.__setattr__(member, "_value_", value)
        return member

    stand_ins = {"__new__": new, "__init__": lambda *_: None, "__setattr__": object.__setattr__}
    body = *stand_ins.items(), *((key, value) for key, value, _ in members)
    kind = _make_class(meta, name, bases, body, **keywords)
    for key in vars(kind).keys() & {"__new_member__", "_new_member_", "__init__", "__setattr__"}:
        type.__delattr__(kind, key)
    return kind


def _fill_members(kind: Any, members: dict[str, dict[str, object]], values: list[tuple[object, str]]) -> None:
    for name, attributes in members.items():
        own = vars(kind._member_map_[name])
        for key in [key for key in own if key[:1] != "_" or key[-1:] != "_"]:
            del own[key]
        own.update(attributes)
    # A module may hold a combination of flags, which is equal only to itself.
    known = kind._value2member_map_.items() if issubclass(kind, enum.Flag) else ()
    combined = {value: it for value, it in known if it._name_ not in members}
    kind._value2member_map_.clear()
    kind._value2member_map_.update(combined)
    kind._value2member_map_.update((value, kind._member_map_[name]) for value, name in values)


class Unpickler(pickle.Unpickler):
    def __init__(self, file: IO[bytes], arrays: Iterable[memoryview], load: Load | None) -> None:
        super().__init__(file, buffers=arrays)
        self._own: dict[str, Any] = (
            {}
            if load is None
            else {
                "_make_skeleton_class": load.make_class,
                "_make_skeleton_enum": load.make_enum,
                "_class_setstate": load.fill,
            }
        )

    def find_class(self, module: str, name: str) -> Any:
        if name in self._own and module.startswith("cloudpickle"):
            return self._own[name]
        return super().find_class(module, name)


def retire() -> None:
    """Comes between two tasks. A later one that brings one of these classes has it filled in anew."""
    loans.end()
    if _by_id:
        _kept.update({id: kind for id, kind in _by_id.items() if kind in _outlines})
        _by_id.clear()


def _forget_other_threads() -> None:
    """A thread that was loading a value at the fork does not exist in the child, and its classes stay half made."""
    global lock, _run
    cloudpickle._DYNAMIC_CLASS_TRACKER_LOCK, _run = threading.Lock(), uuid.uuid4().hex
    if lock.acquire(blocking=False):
        return lock.release()
    lock = threading.RLock()
    for load in [*_loads]:
        load.abandon()


os.register_at_fork(after_in_child=_forget_other_threads)
