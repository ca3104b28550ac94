"""Functions, arguments and results as bytes.

cloudpickle can send what a worker could not import, such as a lambda, but takes several times as long as
pickle to get started. So plain data goes by pickle, and a function that cannot change is pickled once.
"""

from __future__ import annotations

import builtins
import dis
import io
import pickle
import sys
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Literal

import cloudpickle

from . import _native
from .errors import Error

PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
# Pickled bytecode runs only on the version of Python that made it.
_VERSION = bytes(sys.version_info[:2])
_PROTOCOL = 5
_GLOBAL_READS = ("LOAD_GLOBAL", "LOAD_NAME")
_UNBOUND = object()

# The constant of each function that holds no data, and what its globals were then; `False` for other functions.
_known: weakref.WeakKeyDictionary[Any, tuple[tuple[bytes, bytes], dict[str, Any]] | Literal[False]]
_known = weakref.WeakKeyDictionary()
# Those of the arguments that are being loaded. An interpreter runs one task at a time.
_values: dict[str, Any] = {}


def dump_value(value: object) -> bytes:
    if value is None:
        return b""
    return (pickle if type(value) in PLAIN else cloudpickle).dumps(value, _PROTOCOL)  # type: ignore[no-any-return]


def load_value(pickled: bytes | None) -> Any:
    return pickle.loads(pickled) if pickled else None


def dump_function(function: Callable[..., object]) -> tuple[bytes, bytes]:
    """The id and the bytes of the constant that holds it."""
    is_simple = isinstance(function, (types.FunctionType, types.BuiltinFunctionType))
    known = _known.get(function) if is_simple else None
    if known and all(function.__globals__.get(name, _UNBOUND) is was for name, was in known[1].items()):
        return known[0]
    pickled = _VERSION + cloudpickle.dumps(function, _PROTOCOL)
    constant = _native.constant_id(pickled), pickled
    if is_simple and known is not False:
        _known[function] = not _may_change(function, pickled) and (constant, _bindings(function, pickled))
    return constant


def _bindings(function: Any, pickled: bytes) -> dict[str, Any]:
    """The globals that went into its pickle. A notebook may bind them anew."""
    names = _globals_read(function.__code__) if b"cloudpickle" in pickled else ()
    return {name: function.__globals__.get(name, _UNBOUND) for name in names}


def load_function(pickled: bytes) -> Any:
    if pickled[:2] != _VERSION:
        versions = (*pickled[:2], *_VERSION, sys.executable)
        raise Error("it was sent by Python {}.{}, but the worker runs {}.{} ({})".format(*versions))
    return pickle.loads(memoryview(pickled)[2:])


def function_loader(pickled: bytes) -> Callable[[], Any]:
    """A function that carries state, as a closure, a partial or a method does, is loaded anew for each call."""
    first = load_function(pickled)
    if isinstance(first, types.FunctionType):
        is_shared = not _has_state(first)
    else:
        is_shared = isinstance(first, type) or isinstance(getattr(first, "__self__", None), types.ModuleType)
    return (lambda: first) if is_shared else lambda: load_function(pickled)


def _has_state(function: Any) -> bool:
    return bool(function.__closure__ or function.__defaults__ or function.__kwdefaults__ or function.__dict__)


def _may_change(function: Any, pickled: bytes) -> bool:
    """Whether its pickle may hold data, such as a global variable, besides code and the names of modules."""
    if isinstance(function, types.BuiltinFunctionType):
        return not isinstance(function.__self__, types.ModuleType)
    if b"cloudpickle" not in pickled:
        return False
    if _has_state(function):
        return True
    found = function.__globals__
    return not all(
        isinstance(found[name], types.ModuleType) if name in found else hasattr(builtins, name)
        for name in _globals_read(function.__code__)
    )


def _globals_read(code: types.CodeType) -> Iterator[str]:
    yield from (step.argval for step in dis.get_instructions(code) if step.opname in _GLOBAL_READS)
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _globals_read(inner)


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
