"""Gives each task its own random numbers.

A function that travels by value takes along a copy of every generator in its globals, closure and classes, so all of
its calls would draw the same numbers. Each call therefore gets a *label* for each such generator, and the worker derives a
new stream from the copy's state and the label. The result depends only on the seed and on the order of the calls.

Only calls that always run can be counted so. A resumed script skips those whose ids its job has, so these are labelled by the
job's name and the id. The generators that come with another task's result are labelled by the id of the task that takes it.

A generator in the data of an argument is *passed*. It has no label, and is left as it is.
One that the function brings too is passed only if it is itself an argument, since an object may merely refer to it.

A `SeedSequence` counts as a generator of the children that it spawns. What it seeds directly never changes.
"""

from __future__ import annotations

import functools
import gc
import hashlib
import importlib
import itertools
import os
import random
import re
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import Any, NamedTuple

# The generators behind `random.random` and `numpy.random.normal`, which are bound methods.
_SHARED = [("random", "_inst"), ("numpy.random.mtrand", "_rand")]
_SEED_BYTES = 16
# How many references may lie between a module and a generator that counts as its own.
_DEPTH = 6
# The place of `spawn_key` in the pickled state of a `SeedSequence`.
_SPAWN_KEY = 4
# In a made-up id: the executor's token, and what puts the task on a certain partition.
_TOKEN = re.compile(r"-([\w-]{8})(\.[0-9]+)?(?=//[0-9]+(//|\Z))")

# For each stream, the label with which it came to this process, and the count of the calls that have taken it along.
_uses: weakref.WeakKeyDictionary[object, tuple[bytes, Iterator[int]]] = weakref.WeakKeyDictionary()
# For each stream and job name, the executors that have used it. A program may remove a job, and use its name and ids again.
_executors: weakref.WeakKeyDictionary[object, dict[str, dict[bytes, int]]] = weakref.WeakKeyDictionary()
_spawners: dict[int, _Spawner] = {}


def generator_types() -> tuple[type, ...]:
    if (numpy := sys.modules.get("numpy.random")) is None or not hasattr(numpy, "RandomState"):
        return (random.Random,)
    return random.Random, numpy.Generator, numpy.RandomState, numpy.BitGenerator, numpy.SeedSequence


def reference_to(generator: object) -> Any:
    """How to pickle a module's shared generator: as the receiver's own. `None` for any other generator."""
    for module, name in _SHARED:
        if generator is getattr(sys.modules.get(module), name, None):
            return _shared, (module, name)
    return None


def _shared(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


class Residents:
    """The generators of an interpreter's modules: the shared ones, and those that modules make as they are imported.

    Each has two streams. Functions draw from one that is new in each task, since an import or an earlier task may
    have seeded the generator. The main thread's imports draw from the other, which only they have ever touched.
    """

    def __init__(self, after_import: Callable[[list[str]], None]) -> None:
        self._after_import = after_import
        self._found: dict[object, object] = {}
        # The state in which imports have left each of those, and each shared generator.
        self._left: dict[object, Any] = {}
        self._imported: set[str] = set()
        self._thread, self._main = threading.local(), threading.get_ident()
        self._adopt_shared()
        # Python calls this for each module that it has yet to import.
        bootstrap: Any = sys.modules["importlib._bootstrap"]
        self._load, bootstrap._find_and_load = bootstrap._find_and_load, self._import

    def reseed(self) -> None:
        for generator in self._found.values():
            branch(generator, os.urandom(_SEED_BYTES))
        for module, _ in _SHARED:
            _reseed_shared(module)

    def _adopt_shared(self) -> None:
        for module, name in _SHARED:
            if (module, name) not in self._left and (it := getattr(sys.modules.get(module), name, None)):
                self._left[module, name] = _state_of(it)
                _reseed_shared(module)

    def _import(self, name: str, *rest: Any) -> Any:
        """A function may import a module after `reseed`, so each outermost import reseeds what it has brought."""
        if name in sys.modules:
            return self._load(name, *rest)
        if names := getattr(self._thread, "names", None):
            names.append(name)
            return self._load(name, *rest)
        names = self._thread.names = [name]
        # A generator has one state at a time, so only one thread's imports can have their own stream.
        lends = threading.get_ident() == self._main
        lent = self._found | {it: _shared(*it) for it in _SHARED if it in self._left} if lends else {}
        own = {key: _state_of(generator) for key, generator in lent.items()}
        for key, generator in lent.items():
            _put_back(generator, self._left[key])
        try:
            module = self._load(name, *rest)
            self._after_import(names)
            new = [it for it in _generators_of(names) if stream_of(it) not in self._left]
            # What an earlier module has, and did not get by its import, was put there by a function.
            given = set(map(stream_of, _generators_of(list(self._imported - {*names})))) if new else set()
            self._imported.update(names)
            for generator in new:
                if (stream := stream_of(generator)) not in self._left and stream not in given:
                    self._left[stream], self._found[stream] = _state_of(generator), generator
                    branch(generator, os.urandom(_SEED_BYTES))
            return module
        finally:
            self._thread.names = None
            for key, generator in lent.items():
                self._left[key] = _state_of(generator)
                _put_back(generator, own[key])
            self._adopt_shared()


def _reseed_shared(module: str) -> None:
    """Every call pays for this, which is several times as fast as `branch`."""
    if seed := getattr(sys.modules.get(module), "seed", None):
        noise = os.urandom(_SEED_BYTES)
        seed(int.from_bytes(noise, "big") if module == "random" else memoryview(noise).cast("I").tolist())


def _state_of(generator: Any) -> Any:
    if isinstance(generator, random.Random):
        return generator.getstate()
    if _is_sequence(generator):
        return generator.__reduce__()[2]
    # A `RandomState` may hold back the second of a pair of normal deviates.
    held = generator.get_state(legacy=False) if hasattr(generator, "get_state") else None
    return _bits(generator).__getstate__(), held


def _put_back(generator: Any, state: Any) -> None:
    if isinstance(generator, random.Random):
        generator.setstate(state)
    elif _is_sequence(generator):
        generator.__setstate__(state)
    else:
        _bits(generator).__setstate__(state[0])
        if state[1] is not None:
            generator.set_state(state[1])


def _generators_of(names: list[str]) -> Iterator[object]:
    """Searches these modules, with their classes, functions and objects, but no other module."""
    modules, kinds = sys.modules.copy(), generator_types()
    # `vars` would make a lazy module load.
    spaces = {
        name: object.__getattribute__(module, "__dict__")
        for name, module in modules.items()
        if issubclass(type(module), ModuleType)
    }
    met = {id(sys.modules), *map(id, modules.values()), *map(id, spaces.values())}
    level = [spaces[name] for name in names if name in spaces]
    for _ in range(_DEPTH):
        parts = {id(part): part for part in gc.get_referents(*level) if gc.is_tracked(part)}
        level = []
        for key in parts.keys() - met:
            if not issubclass(type(part := parts[key]), kinds):
                level.append(part)
            elif not reference_to(part) and not isinstance(part, random.SystemRandom):
                yield part
        met.update(parts)


def _is_sequence(generator: object) -> bool:
    return hasattr(generator, "spawn_key")


def bundled(generators: list[object]) -> list[object]:
    """A function may take along a `SeedSequence` for each of many tasks. As one tuple, they need only one label."""
    sequences = tuple(filter(_is_sequence, generators))
    return [*itertools.filterfalse(_is_sequence, generators), sequences] if sequences else generators


class _Spawner:
    """Stands for a `SeedSequence`, which cannot be referred to weakly. It lasts as long as that one's pool."""

    def __init__(self, sequence: Any) -> None:
        self._key, key = sequence.spawn_key, id(sequence.pool)
        self._pool = weakref.ref(sequence.pool, functools.partial(_spawners.pop, key))
        _spawners[key] = self

    @staticmethod
    def of(sequence: Any) -> _Spawner:
        return _spawners.get(id(sequence.pool)) or _Spawner(sequence)

    def branch(self, sequence: Any, label: bytes) -> None:
        """Only its children depend on its key. Its constructor would change its pool too."""
        state = list(sequence.__reduce__()[2])
        state[_SPAWN_KEY] = (*self._key, *memoryview(label).cast("I"))
        sequence.__setstate__(tuple(state))


def _bits(generator: Any) -> Any:
    return getattr(generator, "_bit_generator", generator)


def stream_of(generator: Any) -> object:
    """Several of numpy's objects can share a stream. They share its lock, which can also be referred to weakly."""
    if _is_sequence(generator):
        return _Spawner.of(generator)
    if isinstance(generator, tuple):
        return stream_of(generator[0])
    return generator if isinstance(generator, random.Random) else _bits(generator).lock


class CallName(NamedTuple):
    job: str
    executor: bytes
    id: str


def _label(*parts: object) -> bytes:
    return hashlib.blake2b(ascii(parts).encode(), digest_size=_SEED_BYTES).digest()


def next_labels(
    generators: Sequence[object], name: CallName | None, arguments: Sequence[object] = ()
) -> list[bytes]:
    """The first call without a `name` to take a generator along gets an empty label, and draws what a local call would.

    So does a call that has the generator itself among its `arguments`.
    """
    kinds, labels = generator_types(), []
    passed = {stream_of(it) for it in arguments if issubclass(type(it), kinds) and not _is_sequence(it)}
    for generator in generators:
        own, count = _uses.setdefault(stream := stream_of(generator), (b"", itertools.count()))
        if name:
            executors = _executors.setdefault(stream, {}).setdefault(name.job, {})
            label = _label(own, name.job, executors.setdefault(name.executor, len(executors)), name.id)
        elif (number := next(count)) or own:
            label = hashlib.blake2b(own + number.to_bytes(8, "big"), digest_size=_SEED_BYTES).digest()
        else:
            label = b""
        labels.append(b"" if stream in passed else label)
    return labels


def adopt(generators: Sequence[object], taker: tuple[str, str, int] | None) -> None:
    """For the generators in a result's code. `taker` is the task that takes it, its maker, and its place among the former's values.

    A program's copy may equal a generator that it has, so the calls that take the copy along get other labels.
    """
    for generator in generators:
        if taker:
            id, maker, place = taker
            # An executor's token differs in each run, and only tells its tasks from those of other executors.
            if (own := _TOKEN.search(id)) and (other := _TOKEN.search(maker)) and own[1] == other[1]:
                id = _TOKEN.sub("", id, 1)
            branch(generator, _label(id, place))
        else:
            _uses[stream_of(generator)] = b"returned", itertools.count()


def branch(generator: Any, label: bytes) -> None:
    """Moves a task's copy of a generator to the stream of its label."""
    if isinstance(generator, tuple):
        for sequence in generator:
            branch(sequence, label)
        return
    # The tasks that this one spawns get labels that are derived from its own, and never an empty one.
    _uses[stream_of(generator)] = (label or b"first", itertools.count())
    if not label:
        return
    if _is_sequence(generator):
        _Spawner.of(generator).branch(generator, label)
        return
    if isinstance(generator, random.Random):
        generator.seed(int.from_bytes(generator.randbytes(_SEED_BYTES) + label, "big"))
        return
    numpy, bits = sys.modules["numpy.random"], _bits(generator)
    sequence = numpy.SeedSequence([*bits.random_raw(4).tolist(), int.from_bytes(label, "big")])
    fresh, _uses[stream_of(sequence)] = type(bits)(sequence), (label, itertools.count())
    # This also replaces the seed sequence, from which `Generator.spawn` derives its children.
    bits.__setstate__(fresh.__getstate__())
    if isinstance(generator, numpy.RandomState):
        # It may hold back the second of a pair of normal deviates.
        generator.set_state(bits.state)
