"""Large arrays travel beside their pickles, as protocol 5 allows, so that a task can map them instead of copying them.

A value that has any is a zero byte, the arrays, its pickle, and a list of where each of those begins and ends.
The last number counts them. Any other value is a plain pickle.
"""

from __future__ import annotations

import functools
import io
import mmap
import os
import pickle
import socket
import struct
import weakref
from collections.abc import Callable
from typing import IO

# A smaller array stays in its pickle.
_LEAST_BYTES = 64 << 10
_ALIGNMENT = 64
# No pickle begins with this.
_MARK = b"\0"
# Each map keeps a descriptor open, and a module may keep any number of arrays. Further ones are copies.
_MOST_MAPS = 64
_maps: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()


def goes_apart(buffer: pickle.PickleBuffer) -> bool:
    """Whoever has wrapped `bytes` or a `bytearray` may count on getting that type back."""
    view = memoryview(buffer)
    return view.nbytes > _LEAST_BYTES and not isinstance(view.obj, (bytes, bytearray))


class Packer:
    """Makes one value's bytes. `open_file` may give a file for those of a large one, which spares them three copies."""

    def __init__(self, open_file: Callable[[], IO[bytes] | None]) -> None:
        self._open_file, self._bounds = open_file, list[int]()

    @functools.cached_property
    def _file(self) -> IO[bytes]:
        return self._open_file() or io.BytesIO()

    def keeps_in_pickle(self, buffer: pickle.PickleBuffer) -> bool:
        """A pickler's `buffer_callback`."""
        if is_apart := goes_apart(buffer):
            self._add(buffer.raw())
        return not is_apart

    def finish(self, pickled: bytes) -> bytes | int:
        """The value, or its size if it is in the file."""
        if self._bounds:
            self._add(pickled)
            pickled = struct.pack(f"<{len(self._bounds) + 1}Q", *self._bounds, len(self._bounds))
        elif len(pickled) <= _LEAST_BYTES or isinstance(self._file, io.BytesIO):
            return pickled
        with self._file as file:
            file.write(pickled)
            return file.getvalue() if isinstance(file, io.BytesIO) else file.tell()

    def _add(self, data: bytes | memoryview) -> None:
        self._file.write(_MARK * (_ALIGNMENT - self._file.tell() % _ALIGNMENT))
        self._bounds += (start := self._file.tell()), start + self._file.write(data)


def receive(hatch: socket.socket) -> list[int]:
    """The descriptor that the worker has sent, unless this process may open no more."""
    given = socket.recv_fds(hatch, 1, 1)[1]
    for descriptor in given:
        os.set_inheritable(descriptor, False)
    return given


class SharedFile:
    """A value or a constant in the worker's memory. Nobody can change it."""

    _descriptor = -1

    def __init__(self, hatch: socket.socket, size: int) -> None:
        (self._descriptor,), self._size = receive(hatch), size

    def __del__(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def map(self) -> mmap.mmap:
        """Each map is writable, and copies only the pages that are written."""
        return mmap.mmap(self._descriptor, self._size, access=mmap.ACCESS_COPY)


Source = bytes | SharedFile


def view(source: Source) -> bytes | mmap.mmap:
    """For reading at once."""
    return source if isinstance(source, bytes) else source.map()


def own(source: Source) -> memoryview:
    """The bytes, for one array to keep and change."""
    if isinstance(source, bytes) or len(_maps) >= _MOST_MAPS:
        return memoryview(bytearray(view(source)))
    _maps.add(mapped := source.map())
    return memoryview(mapped)


def unpack(source: Source) -> tuple[bytes, list[memoryview]]:
    """A value's pickle, and its arrays."""
    if (data := view(source))[:1] != _MARK:
        return data[:], []
    (count,) = struct.unpack("<Q", data[-8:])
    *bounds, start, end = struct.unpack(f"<{count}Q", data[-8 * (count + 1) : -8])
    whole = own(source)
    return data[start:end], [whole[low:high] for low, high in zip(bounds[::2], bounds[1::2])]
