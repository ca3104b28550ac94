"""Writes through fsspec's caches, such as `simplecache::`.

Those write to a local copy, and `put` it when it is closed, whatever has become of its block or of the cluster's
file. They never ask the file system, so we patch them. A cache over another file system is left as it is.
"""

from __future__ import annotations

import contextlib
import functools
import os
import re
import weakref
from collections.abc import Callable
from typing import Any

import fsspec
from fsspec.core import get_compression
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)
from fsspec.spec import AbstractFileSystem
from fsspec.transaction import Transaction

from . import closing, exits

# The local copies that hold writes which the cluster lacks.
_unsaved: weakref.WeakValueDictionary[str, _Rewrite] = weakref.WeakValueDictionary()


def _copy_of(cache: Any, path: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(cache._strip_protocol(path))))


def _drop(copy: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(copy)


def _only_reads(mode: str) -> bool:
    return "r" in mode and "+" not in mode


def _check_mode(cache: Any, mode: str) -> None:
    """An older fsspec never sends what `r+` has written, and has `a+` begin with an empty file."""
    if "+" not in mode or not ("r" in mode or "a" in mode) or not _is_ours(cache):
        return
    if tuple(map(int, re.findall(r"\d+", fsspec.__version__)[:2])) < (2026, 2):
        raise NotImplementedError(f"mode {mode!r} under a cache needs fsspec 2026.2 or later")


class _Rewrite(LocalTempFile, exits.Wrappable):  # type: ignore[misc]
    """It is saved when a `File` would be. If it is not, it leaves the cache, which would serve it."""

    fn: str

    def begin(self) -> None:
        self._opening, self._has_ended_well = closing.Opening(), False
        if "x" in self.mode:
            self.kwargs["mode"] = "create"
        self._process, _unsaved[self.fn] = os.getpid(), self
        if self.autocommit:
            exits.save_at_end(self, _ours_under(self.fs)._connection.cluster)

    def write(self, data: Any) -> int:
        """The local copy's own method would not keep this object alive during `open(...).write(...)`."""
        if self.closed and len(data):
            self._report_late_write()
        return self.fh.write(data)  # type: ignore[no-any-return]

    def writelines(self, lines: Any) -> None:
        self.fh.writelines(lines)

    def __del__(self) -> None:
        if self.autocommit and self._process == os.getpid():
            with exits.noting_loss():
                self.close()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self._has_ended_well = not exits.cuts_short(error)
        if not self._has_ended_well and not self.closed:
            closing.discard(self, error)
        self.close()

    def close(self) -> None:
        if self.closed:
            return
        if not self._has_ended_well:
            self._opening.discard_if_cut_short(self, _ours_under(self.fs))
        if not self.fh.closed and not os.path.isdir(os.path.dirname(self.fn)):
            # At the program's end, fsspec removes a temporary cache before this file is saved.
            self.fn = f"/proc/self/fd/{os.dup(self.fh.fileno())}"
        try:
            super().close()
        except BaseException as error:
            self.discard()
            self._report_if_unheard(error)
            raise

    def commit(self) -> None:
        if not self.closed:
            raise ValueError(f"{self.path} must be closed before it is committed")
        super().commit()
        _unsaved.pop(self.fn, None)

    def discard(self) -> None:
        self.closed = True
        with contextlib.suppress(OSError):
            self.fh.close()
        _drop(self.fn)
        _unsaved.pop(self.fn, None)
        if self.fs._intrans and self in self.fs.transaction.files:
            self.fs.transaction.files.remove(self)


class _Append(LocalTempFile):  # type: ignore[misc]
    """It goes past the cache, whose copy lacks what others have appended."""

    fh: Any

    def begin(self) -> None:
        self.fh.close()
        if not os.path.getsize(self.fn):
            _drop(self.fn)
        self.fh = self.fs.fs.open(self.path, self.mode)

    def __exit__(self, *failure: object) -> None:
        try:
            self.fh.__exit__(*failure)
        finally:
            self.close()

    def __reduce__(self) -> Any:
        raise ValueError("a file that is appended to cannot be pickled")

    def commit(self) -> None:
        _drop(self.fn)

    def discard(self) -> None:
        self.__exit__(Exception, Exception(), None)


def _init(plain: Callable[..., None], file: Any, *args: Any, **options: Any) -> None:
    plain(file, *args, **options)
    if type(file) is LocalTempFile and _is_ours(file.fs):
        is_append = "a" in file.mode and "+" not in file.mode
        file.__class__ = _Append if is_append else _Rewrite
        file.begin()


def _open_many(plain: Callable[..., Any], cache: Any, files: Any, **options: Any) -> Any:
    """For writing, fsspec's own forgets the compression, the encoding and the transaction."""
    _check_mode(cache, files.mode)
    if _only_reads(files.mode) or not _is_ours(cache):
        return plain(cache, files, **options)
    return [file.__enter__() for file in files]


def _commit_many(plain: Callable[..., None], cache: Any, files: list[Any]) -> None:
    """fsspec's own first publishes what has been flushed of each."""
    if not _is_ours(cache):
        return plain(cache, files)
    for file in files:
        file.close()


def _complete(plain: Callable[..., None], transaction: Any, commit: bool = True) -> None:
    """That of `simplecache` never asks its files, and leaves them in the cache if it fails."""
    (Transaction.complete if _is_ours(transaction.fs) else plain)(transaction, commit)


def _open(
    plain: Callable[..., Any],
    cache: Any,
    path: str,
    mode: str = "rb",
    block_size: int | None = None,
    cache_options: Any = None,
    compression: str | None = None,
    **options: Any,
) -> Any:
    _check_mode(cache, mode)
    if _only_reads(mode) or not _is_ours(cache):
        return plain(cache, path, mode, block_size, cache_options, compression, **options)
    is_deferred = cache._intrans or not options.get("autocommit", True)
    if is_deferred and "r" in mode:
        # fsspec leaves such a file out of its transaction.
        raise ValueError(f"a cache cannot put off the save of a file in mode {mode!r}")
    copy = _copy_of(cache, path)
    if "+" in mode and copy not in _unsaved:
        # The whole copy is written back, so an old one would undo what others have saved since.
        _drop(copy)
    is_compressed = get_compression(str(path), compression) is not None
    if is_compressed or (mode == "ab" and isinstance(cache, WholeFileCacheFileSystem)):
        if is_deferred:
            raise ValueError("a cache cannot put off the save of an append or of a compressed file")
        path = cache._strip_protocol(path)
        cache._mkcache()
        if not is_compressed:
            return LocalTempFile(cache, path, copy, mode)
        # A compressor does not close its file, so the cache would never send it.
        _drop(copy)
        return cache.fs.open(path, mode, block_size, cache_options, compression, **options)
    file = plain(cache, path, mode, block_size, cache_options, compression, **options)
    if is_deferred and isinstance(file, _Rewrite):
        file.autocommit = False
    return file


def _pipe_file(plain: Callable[..., None], cache: Any, path: str, value: Any = None, **options: Any) -> None:
    """fsspec's own drops the mode."""
    if options.get("mode") != "create" or not _is_ours(cache):
        return plain(cache, path, value, **options)
    with cache.open(path, "xb") as file:
        file.write(value)


def _ours_under(system: Any) -> Any:
    """Our file system, if this one is ours or lies over it."""
    if not isinstance(system, AbstractFileSystem):
        return None
    return system if system.protocol == "tablestack" else _ours_under(getattr(system, "fs", None))


def _is_ours(system: Any) -> bool:
    return _ours_under(system) is not None


def _patch(owner: type, name: str, replacement: Callable[..., Any]) -> None:
    plain = getattr(owner, name)

    @functools.wraps(plain)
    def patched(*args: Any, **options: Any) -> Any:
        return replacement(plain, *args, **options)

    setattr(owner, name, patched)


def patch_caches() -> None:
    _patch(LocalTempFile, "__init__", _init)
    _patch(WholeFileCacheFileSystem, "open_many", _open_many)
    _patch(WholeFileCacheFileSystem, "commit_many", _commit_many)
    _patch(WriteCachedTransaction, "complete", _complete)
    _patch(CachingFileSystem, "open", _open)
    _patch(SimpleCacheFileSystem, "pipe_file", _pipe_file)
