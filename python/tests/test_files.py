import contextlib
import os
import pathlib
from datetime import datetime, timedelta, timezone

import fsspec
import pandas
import pytest
from fsspec.tests import abstract


@pytest.fixture
def files(cluster):
    return cluster.files


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, files):
        return files

    @pytest.fixture
    def fs_path(self, files, name):
        files.mkdir(f"/{name}")
        return f"/{name}"


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


def test_pandas_finds_it_by_its_scheme(cluster, name):
    frame = pandas.DataFrame({"n": range(100_000)})
    frame.to_parquet(f"tablestack:///{name}/frame.parquet")
    assert pandas.read_parquet(f"tablestack:///{name}/frame.parquet").equals(frame)
    with fsspec.open(f"tablestack:///{name}/text.gz", "wt", compression="infer") as file:
        file.write("zipped")
    assert cluster.files.read_text(f"/{name}/text.gz", compression="gzip") == "zipped"


def test_a_large_file_is_streamed_and_read_in_ranges(files, name):
    data = os.urandom(12_345_678)
    with files.open(name, "wb", block_size=1 << 20) as file:
        for start in range(0, len(data), 700_001):
            file.write(data[start : start + 700_001])
        assert not files.exists(name)
    with files.open(name, "ab") as file:
        file.write(b"tail")
    assert files.cat_file(name) == data + b"tail"
    assert files.cat_file(name, -6, -2) == data[-2:] + b"ta"
    assert files.cat_file(name, 10, 5) == files.cat_file(name, 1 << 40) == b""
    with files.open(name) as file:
        files.mv(name, f"{name}.moved")
        file.seek(3_000_000)
        assert file.read(2_000_000) == data[3_000_000:5_000_000]


def test_a_write_that_is_given_up_leaves_the_old_file(files, name):
    files.pipe(name, b"old")
    for size in [1, 6_000_000]:
        with pytest.raises(KeyError), files.open(name, "wb") as file:
            file.write(bytes(size))
            raise KeyError
    with pytest.raises(KeyError), files.transaction:
        files.pipe(name, b"new")
        raise KeyError
    assert files.cat(name) == b"old"
    with files.transaction:
        files.pipe(name, b"new")
        assert files.cat(name) == b"old"
    assert files.cat(name) == b"new"


def test_a_block_that_raises_leaves_the_old_file_whatever_wraps_it(files, name):
    files.pipe(name, b"old")
    url = f"tablestack:///{name}"
    for opener in [
        lambda: files.open(name, "w"),
        lambda: files.open(name, "wb", compression="gzip"),
        lambda: fsspec.open(url, "wb"),
        lambda: fsspec.open(url, "w", compression="gzip"),
    ]:
        with pytest.raises(KeyError), opener() as file:
            file.write("half" if hasattr(file, "encoding") else b"half")
            raise KeyError
        assert files.cat(name) == b"old"
    file = files.open(name, "w")
    try:
        file.write("meant")
        raise KeyError
    except KeyError:
        file.close()
    assert files.cat(name) == b"meant"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_a_block_that_raises_leaves_the_old_file_also_under_a_cache(files, name, tmp_path, cache):
    url, options = f"{cache}::tablestack:///{name}", {cache: {"cache_storage": str(tmp_path)}}

    class Reporter(contextlib.AbstractContextManager):
        def __exit__(self, *_):
            with fsspec.open(url, "wb", **options) as report:
                report.write(b"report")

    with fsspec.open(url, "wb", **options) as file:
        file.write(b"old")
    with pytest.raises(KeyError), fsspec.open(url, "wb", **options) as file:
        file.write(b"half")
        raise KeyError
    with pytest.raises(KeyError), fsspec.open_files([url], "wb", **options) as (file,):
        file.write(b"half")
        raise KeyError
    with fsspec.open(url, "rb", **options) as file:
        assert file.read() == files.cat(name) == b"old"
    with pytest.raises(KeyError), Reporter():
        raise KeyError
    assert files.cat(name) == b"report"


def test_a_move_onto_its_own_source_loses_nothing(files, name):
    folder = f"/{name}/d"
    files.pipe({f"{folder}/f": b"only", f"{folder}/g": b"g", f"{folder}/deep/f": b"other"})
    for source, target in [
        (f"{folder}/", folder),
        (f"{folder}/*", f"{folder}/"),
        ([f"{folder}/f"], f"{folder}/"),
    ]:
        files.mv(source, target, recursive=True)
    for source, target in [
        (f"{folder}/", f"{folder}/in"),
        ([f"{folder}/f", f"{folder}/deep/f"], f"/{name}/"),
    ]:
        with pytest.raises(OSError, match="would overwrite"):
            files.mv(source, target, recursive=True)
    files.mv(f"{folder}/", f"/{name}/new/", recursive=True, maxdepth=1)
    assert files.cat(files.find(name)) == {
        f"/{name}/new/f": b"only",
        f"/{name}/new/g": b"g",
        f"{folder}/deep/f": b"other",
    }


def test_errors_are_those_of_any_file_system(files, name):
    files.pipe(f"/{name}/file", b"")
    assert abs(files.modified(f"/{name}/file") - datetime.now(timezone.utc)) < timedelta(hours=1)
    cases = [
        (FileNotFoundError, files.cat_file, "/missing"),
        (FileNotFoundError, files.ls, "/missing"),
        (FileNotFoundError, files.rm, "/missing"),
        (FileExistsError, files.mkdir, ""),
        (IsADirectoryError, files.cat_file, ""),
        (IsADirectoryError, files.rm, ""),
        (NotADirectoryError, files.touch, "/file/below"),
        (OSError, files.rmdir, ""),
    ]
    for error, action, path in cases:
        with pytest.raises(error):
            action(f"/{name}{path}")
    files.rm(f"/{name}/file")
    files.rmdir(f"/{name}")
    assert not files.exists(f"/{name}")


def test_what_a_move_has_buried_can_be_found_read_moved_and_removed(files, name):
    long = ("/" + "x" * 250) * 9
    for each in ["moved", "removed"]:
        files.pipe_file(f"/{name}/run{long}/{each}", each.encode())
    files.mv(f"/{name}/run", f"/{name}/archive{long}")
    deep = f"/{name}/archive{long}{long}"
    assert files.find(f"/{name}") == [f"{deep}/moved", f"{deep}/removed"]
    assert files.cat_file(f"{deep}/removed") == b"removed"
    files.rm(f"{deep}/removed")
    files.mv(f"{deep}/moved", f"/{name}/near")
    files.rmdir(deep)
    assert files.cat(f"/{name}/near") == b"moved"
    assert files.find(f"/{name}") == [f"/{name}/near"]


@pytest.mark.parametrize("url", ["s3://bucket/x", pathlib.Path("s3://bucket/x"), "file://host/x"])
def test_no_copy_takes_a_url_for_a_path(files, name, url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    files.pipe_file(path := f"/{name}/x", b"x")
    for copy in [
        lambda: files.get(path, url),
        lambda: files.get([path], [url]),
        lambda: files.get(f"/{name}", url, recursive=True),
        lambda: files.get_file(path, url),
        lambda: files.get_file(f"/{name}", url),
        lambda: files.put(url, path),
        lambda: files.put_file(url, path),
        lambda: files.put(__file__, url),
        lambda: files.copy(path, url),
        lambda: files.mv(path, url),
    ]:
        with pytest.raises(ValueError, match="is a URL"):
            copy()
    assert os.listdir() == []
    files.get(path, f"file://{tmp_path}/copy")
    assert (tmp_path / "copy").read_bytes() == b"x"
