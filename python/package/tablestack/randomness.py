"""Gives each task its own random numbers.

A function that travels by value takes along a copy of every generator in its globals, closure and classes, so all of
its calls would draw the same numbers. Each call therefore gets a *label* for each such generator, and the worker derives a
new stream from the copy's state and the label. The result depends only on the seed and on the order of the calls.

A generator that a process pool would also copy, such as an argument, is *passed*. It has no label, and is left as it is.
"""

from __future__ import annotations

import hashlib
import importlib
import itertools
import os
import random
import sys
import weakref
from collections.abc import Iterator, Sequence
from types import ModuleType
from typing import Any

# The generators behind `random.random` and `numpy.random.normal`, which are bound methods.
_SHARED = [("random", "_inst"), ("numpy.random.mtrand", "_rand")]
_SEED_BYTES = 16

# For each stream, the label with which it came to this process, and the count of the calls that have taken it along.
_uses: weakref.WeakKeyDictionary[object, tuple[bytes, Iterator[int]]] = weakref.WeakKeyDictionary()


def generator_types() -> tuple[type, ...]:
    if (numpy := sys.modules.get("numpy.random")) is None or not hasattr(numpy, "RandomState"):
        return (random.Random,)
    return random.Random, numpy.Generator, numpy.RandomState, numpy.BitGenerator


def reference_to(generator: object) -> Any:
    """How to pickle a module's shared generator: as the receiver's own. `None` for any other generator."""
    for module, name in _SHARED:
        if generator is getattr(sys.modules.get(module), name, None):
            return _shared, (module, name)
    return None


def _shared(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


class Residents:
    """The generators that are globals of an interpreter's modules. An earlier task may have seeded one.

    So may the module's import, and every interpreter would then repeat the same numbers.
    """

    def __init__(self) -> None:
        self._searched: set[str] = set()
        self._found: dict[object, object] = {}

    def reseed(self) -> None:
        if len(sys.modules) != len(self._searched):
            self._search()
        for generator in self._found.values():
            branch(generator, os.urandom(_SEED_BYTES))
        # Every call pays for the shared ones, and this is several times as fast as `branch`.
        seed = os.urandom(2 * _SEED_BYTES)
        random.seed(int.from_bytes(seed[:_SEED_BYTES], "big"))
        if numpy := sys.modules.get("numpy.random.mtrand"):
            numpy.seed(memoryview(seed[_SEED_BYTES:]).cast("I").tolist())

    def _search(self) -> None:
        modules, kinds = sys.modules.copy(), set(map(id, generator_types()))
        for name in modules.keys() - self._searched:
            if issubclass(type(module := modules[name]), ModuleType):
                # `vars` would make a lazy module load.
                for item in list(object.__getattribute__(module, "__dict__").values()):
                    if id(type(item)) in kinds and not reference_to(item):
                        self._found.setdefault(stream_of(item), item)
        self._searched = set(modules)


def _bits(generator: Any) -> Any:
    return getattr(generator, "_bit_generator", generator)


def stream_of(generator: Any) -> object:
    """Several of numpy's objects can share a stream. They share its lock, which can also be referred to weakly."""
    return generator if isinstance(generator, random.Random) else _bits(generator).lock


def next_labels(generators: Sequence[object]) -> list[bytes]:
    """The first call to take a generator along gets an empty label, and draws what a local call would."""
    labels = []
    for generator in generators:
        own, count = _uses.setdefault(stream_of(generator), (b"", itertools.count()))
        number = next(count)
        digest = hashlib.blake2b(own + number.to_bytes(8, "big"), digest_size=_SEED_BYTES).digest()
        labels.append(digest if own or number else b"")
    return labels


def branch(generator: Any, label: bytes) -> None:
    """Moves a task's copy of a generator to the stream of its label."""
    # The tasks that this one spawns get labels that are derived from its own, and never an empty one.
    _uses[stream_of(generator)] = (label or b"first", itertools.count())
    if not label:
        return
    if isinstance(generator, random.Random):
        generator.seed(int.from_bytes(generator.randbytes(_SEED_BYTES) + label, "big"))
        return
    numpy, bits = sys.modules["numpy.random"], _bits(generator)
    fresh = type(bits)(numpy.SeedSequence([*bits.random_raw(4).tolist(), int.from_bytes(label, "big")]))
    # This also replaces the seed sequence, from which `Generator.spawn` derives its children.
    bits.__setstate__(fresh.__getstate__())
    if isinstance(generator, numpy.RandomState):
        # It may hold back the second of a pair of normal deviates.
        generator.set_state(bits.state)
