"""Writes through fsspec's caches."""

import contextlib
import gzip
import os

import fsspec
import pandas
import pytest
from fsspec.implementations.cached import LocalTempFile

from tablestack.files import FileSystem


@pytest.fixture
def files(cluster):
    return cluster.files


@pytest.fixture(params=["simplecache", "filecache"])
def kind(request):
    return request.param


@pytest.fixture
def options(kind, tmp_path):
    return {kind: {"cache_storage": str(tmp_path / "cache")}}


@pytest.fixture
def url(kind, name):
    return f"{kind}::tablestack:///{name}"


@pytest.fixture
def cache(cluster, url, options):
    return fsspec.url_to_fs(url, **options)[0]


def test_a_library_that_fails_halfway_saves_nothing(files, cache, name, url, options):
    class Unprintable:
        def __str__(self):
            raise KeyError

    files.pipe(name, b"old")
    with pytest.raises(KeyError):
        pandas.Series([1, Unprintable()]).to_csv(url, chunksize=1, storage_options=options)
    assert files.cat(name) == cache.cat_file(name) == b"old"


@pytest.mark.parametrize("mode", ["wb", "w", "ab", "a"])
def test_a_close_of_ones_own_after_a_failed_block_is_refused(files, cache, name, mode):
    @contextlib.contextmanager
    def closing():
        file = cache.open(name, mode)
        try:
            yield file
        finally:
            file.close()

    files.pipe(name, b"old")
    with pytest.raises(OSError, match="not saved"), closing() as file:
        file.write(b"half" if "b" in mode else "half")
        raise KeyError
    assert files.cat(name) == cache.cat_file(name) == b"old"


def test_a_report_of_a_failed_block_is_saved(files, name, url, options, cache):
    class Reporter(contextlib.AbstractContextManager):
        def __enter__(self):
            self.early = cache.open(f"{name}-early", "wb")

        def __exit__(self, *_):
            pandas.Series([1]).to_csv(url, header=False, storage_options=options)
            with self.early as file:
                file.write(b"early")

    with pytest.raises(KeyError), Reporter():
        raise KeyError
    assert (files.cat(name), files.cat(f"{name}-early")) == (b"0,1\n", b"early")


def test_a_transaction_leaves_out_the_file_whose_block_has_failed(files, cache, name):
    with cache.transaction:
        with cache.open(f"/{name}/whole", "wb") as file:
            file.write(b"whole")
        with pytest.raises(KeyError), cache.open(f"/{name}/half", "wb") as file:
            file.write(b"half")
            raise KeyError
    assert files.cat(files.find(name)) == {f"/{name}/whole": b"whole"}


def test_a_transaction_that_fails_saves_nothing_and_leaves_nothing_in_the_cache(files, cache, name):
    files.pipe(name, b"old")
    with pytest.raises(KeyError), cache.transaction:
        with cache.open(name, "wb") as file:
            file.write(b"new")
        raise KeyError
    assert files.cat(name) == cache.cat_file(name) == b"old"
    with pytest.raises(ValueError, match="must be closed"), cache.transaction:
        cache.open(name, "wb").write(b"unclosed")
    assert files.cat(name) == b"old"
    file = cache.open(name, "wb", autocommit=False)
    file.write(b"by hand")
    file.close()
    assert files.cat(name) == b"old"
    file.commit()
    assert files.cat(name) == b"by hand"


def test_files_that_are_opened_together_keep_their_compression_and_encoding(files, name, url, options):
    for _ in range(2):
        with fsspec.open_files([url], "a", compression="gzip", encoding="latin-1", **options) as (file,):
            file.write("é")
    assert gzip.decompress(files.cat(name)) == b"\xe9\xe9"


def test_files_that_are_opened_together_appear_only_whole(files, name, url, options, monkeypatch):
    sent, put_file = [], FileSystem.put_file

    def noting(self, lpath, *args, **kwargs):
        sent.append(os.path.getsize(lpath))
        put_file(self, lpath, *args, **kwargs)

    monkeypatch.setattr(FileSystem, "put_file", noting)
    with fsspec.open_files([f"{url}/a", f"{url}/b"], "wb", **options) as opened:
        for file in opened:
            file.write(b"whole")
    assert sent == [5, 5] and files.cat(f"/{name}/a") == files.cat(f"/{name}/b") == b"whole"


def test_an_append_undoes_no_other(files, cache, name, url, options):
    files.pipe(name, b"0")
    for mode, mine in [("ab", b"1"), ("a", "3")]:
        with cache.open(name, mode) as file:
            file.write(mine)
            assert cache.cat_file(name) == files.cat(name)
            with files.open(name, "ab") as theirs:
                theirs.write(b"-")
    with pytest.raises(ValueError, match="cannot put off"), cache.transaction:
        cache.open(name, "ab")
    file = cache.open(name, "ab")
    file.write(b"4")
    file.discard()
    with fsspec.open_files([url], "ab", **options) as (file,):
        file.write(b"5")
    assert files.cat(name) == cache.cat_file(name) == b"0-1-35"


@pytest.mark.parametrize("mode", ["r+b", "a+b", "r+", "a+"])
def test_an_update_is_refused_under_an_fsspec_that_would_lose_it(
    files, cache, name, url, options, mode, monkeypatch
):
    monkeypatch.setattr(fsspec, "__version__", "2026.1.0")
    files.pipe(name, b"old")
    with pytest.raises(NotImplementedError, match="needs fsspec"):
        cache.open(name, mode)
    with pytest.raises(NotImplementedError, match="needs fsspec"), fsspec.open_files([url], mode, **options):
        pass
    assert files.cat(name) == cache.cat_file(name) == b"old"


def test_an_update_is_saved_whole_or_refused(files, cache, name, url, options):
    files.pipe(name, b"old")
    with fsspec.open_files([url], "r+b", **options) as (file,):
        file.write(b"n")
    assert files.cat(name) == b"nld"
    with pytest.raises(KeyError), fsspec.open_files([url], "r+b", **options) as (file,):
        file.write(b"half")
        raise KeyError
    with pytest.raises(ValueError, match="cannot put off"), cache.transaction:
        cache.open(name, "r+b")
    assert files.cat(name) == cache.cat_file(name) == b"nld"


@pytest.mark.parametrize("mode", ["r+b", "a+b"])
def test_an_update_keeps_what_was_saved_after_the_file_was_cached(files, cache, name, mode):
    files.pipe(name, b"old")
    assert cache.cat_file(name) == b"old"
    for content in (b"newer", b"newest"):
        files.pipe(name, content)
        with cache.open(name, mode) as file:
            file.read()
            file.write(b"!")
        assert files.cat(name) == content + b"!"


def test_a_cache_may_lie_over_a_folder_of_the_cluster(files, kind, name):
    folder = fsspec.filesystem("dir", path=f"/{name}", fs=files)
    fsspec.filesystem(kind, fs=folder).open("file", "wb").write(b"whole")
    assert files.cat(f"/{name}/file") == b"whole"


def test_to_create_replaces_nothing(files, cache, name):
    files.pipe(name, b"first")
    with pytest.raises(FileExistsError), cache.open(name, "xb") as file:
        file.write(b"second")
    with pytest.raises(FileExistsError):
        cache.pipe_file(name, b"second", mode="create")
    cache.pipe_file(f"{name}-free", b"free", mode="create")
    assert (files.cat(name), cache.cat_file(name), files.cat(f"{name}-free")) == (b"first", b"first", b"free")


def test_a_compressed_file_is_saved(files, cache, name):
    for text in ["first", "second"]:
        with cache.open(name, "w", compression="gzip") as file:
            file.write(text)
        assert gzip.decompress(files.cat(name)).decode() == cache.read_text(name, compression="gzip") == text


def test_a_cache_over_another_file_system_is_left_as_it_is(kind, tmp_path):
    with fsspec.open(f"{kind}::file://{tmp_path}/file", "wb") as file:
        assert type(file) is LocalTempFile
