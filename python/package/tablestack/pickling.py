"""Functions, arguments and results as bytes.

cloudpickle can send what a worker could not import, such as a lambda, but takes several times as long as
pickle to get started. So plain data goes by pickle.

Nothing is remembered here. A function travels with its globals, its classes and even whole modules, and
nobody can tell whether those have changed without pickling it again.
"""

from __future__ import annotations

import io
import pickle
import sys
import threading
from collections.abc import Callable
from typing import Any

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS, _DYNAMIC_CLASS_TRACKER_BY_ID

from . import _native
from .errors import Error

PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
# Pickled bytecode runs only on the version of Python that made it.
_VERSION = bytes(sys.version_info[:2])
_PROTOCOL = 5
# The function with which cloudpickle fills in a class that has travelled by value.
_FILL_CLASS = "_class_setstate"

# Held while a value's classes are being made, so that no other value takes half of one for whole.
_making_classes = threading.RLock()
# Those of the arguments that are being loaded. An interpreter runs one task at a time.
_values: dict[str, Any] = {}


def dump_value(value: object) -> bytes:
    if value is None:
        return b""
    return (pickle if type(value) in PLAIN else cloudpickle).dumps(value, _PROTOCOL)  # type: ignore[no-any-return]


class _ValueUnpickler(pickle.Unpickler):
    """A class that returns with a value is the one that was sent. cloudpickle would set it back to what it was then."""

    def __init__(self, pickled: bytes) -> None:
        super().__init__(io.BytesIO(pickled))
        self._known = {known() for known in _DYNAMIC_CLASS_TRACKER_BY_CLASS.keyrefs()}

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if name == _FILL_CLASS:
            return lambda kind, state: kind if kind in self._known else found(kind, state)
        return found


def load_value(pickled: bytes | None) -> Any:
    if not pickled:
        return None
    if _FILL_CLASS.encode() not in pickled:
        return pickle.loads(pickled)
    with _making_classes:
        return _ValueUnpickler(pickled).load()


def forget_classes() -> None:
    """Has the next task make its classes anew. It would get an earlier task's, with all that was added to them."""
    if _DYNAMIC_CLASS_TRACKER_BY_CLASS:
        _DYNAMIC_CLASS_TRACKER_BY_CLASS.clear()
        _DYNAMIC_CLASS_TRACKER_BY_ID.clear()


def dump_function(function: Callable[..., object]) -> tuple[bytes, bytes]:
    """The id and the bytes of the constant that holds it."""
    pickled = _VERSION + cloudpickle.dumps(function, _PROTOCOL)
    return _native.constant_id(pickled), pickled


def load_function(pickled: bytes) -> Any:
    if pickled[:2] != _VERSION:
        versions = (*pickled[:2], *_VERSION, sys.executable)
        raise Error("it was sent by Python {}.{}, but the worker runs {}.{} ({})".format(*versions))
    return pickle.loads(memoryview(pickled)[2:])


class _ArgumentPickler(cloudpickle.Pickler):  # type: ignore[misc]
    task_of: Callable[[object], str | None]

    def reducer_override(self, item: object) -> Any:
        id = self.task_of(item)
        return super().reducer_override(item) if id is None else (_value_of, (id,))


def dump_arguments(arguments: object, task_of: Callable[[object], str | None]) -> bytes:
    """Whatever `task_of` names a task for is left out, to be replaced by that task's value."""
    file = io.BytesIO()
    pickler = _ArgumentPickler(file, _PROTOCOL)
    pickler.task_of = task_of
    pickler.dump(arguments)
    return file.getvalue()


def load_arguments(pickled: bytes, values: dict[str, Any]) -> Any:
    _values.update(values)
    try:
        return pickle.loads(pickled)
    finally:
        _values.clear()


def _value_of(id: str) -> Any:
    return _values[id]
