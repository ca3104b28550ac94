"""Writes through fsspec's caches, such as `simplecache::`.

Those write to a local copy, and `put` it when it is closed, whatever has become of its block or of the cluster's
file. They never ask the file system, so we patch them. A cache over another file system is left as it is.
"""

from __future__ import annotations

import contextlib
import functools
import os
import sys
from collections.abc import Callable
from typing import Any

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

from .open_files import discard_if_a_block_has_failed


def _drop(copy: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(copy)


class _Rewrite(LocalTempFile):  # type: ignore[misc]
    """It is saved when a `File` would be. If it is not, it leaves the cache, which would serve it."""

    def begin(self) -> None:
        self._handled_at_open, self._has_ended_well = sys.exc_info()[1], False
        if "x" in self.mode:
            self.kwargs["mode"] = "create"

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind and not self.closed:
            self.discard()
        self._has_ended_well = kind is None
        self.close()

    def close(self) -> None:
        if self.closed:
            return
        if not self._has_ended_well:
            discard_if_a_block_has_failed(self, self._handled_at_open)
        try:
            super().close()
        except BaseException:
            self.discard()
            raise

    def commit(self) -> None:
        if not self.closed:
            raise ValueError(f"{self.path} must be closed before it is committed")
        super().commit()

    def discard(self) -> None:
        self.closed = True
        with contextlib.suppress(OSError):
            self.fh.close()
        _drop(self.fn)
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
        self.__exit__(Exception, None, None)


def _init(plain: Callable[..., None], file: Any, *args: Any, **options: Any) -> None:
    plain(file, *args, **options)
    if type(file) is LocalTempFile and _is_ours(file.fs):
        is_append = "a" in file.mode and "+" not in file.mode
        file.__class__ = _Append if is_append else _Rewrite
        file.begin()


def _open_many(plain: Callable[..., Any], cache: Any, files: Any, **options: Any) -> Any:
    """For writing, fsspec's own forgets the compression, the encoding and the transaction."""
    if "r" in files.mode or not _is_ours(cache):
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
    if "r" in mode or not _is_ours(cache):
        return plain(cache, path, mode, block_size, cache_options, compression, **options)
    is_deferred = cache._intrans or not options.get("autocommit", True)
    is_compressed = get_compression(str(path), compression) is not None
    if is_compressed or (mode == "ab" and isinstance(cache, WholeFileCacheFileSystem)):
        if is_deferred:
            raise ValueError("a cache cannot put off the save of an append or of a compressed file")
        path = cache._strip_protocol(path)
        cache._mkcache()
        copy = os.path.join(cache.storage[-1], cache._mapper(path))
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


def _is_ours(system: Any) -> bool:
    """Whether this file system is ours, or lies over it."""
    return isinstance(system, AbstractFileSystem) and (
        system.protocol == "tablestack" or _is_ours(getattr(system, "fs", None))
    )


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
