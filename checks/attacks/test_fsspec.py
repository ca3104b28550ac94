"""The ways in which fsspec goes round the cluster's own atomic calls."""

import contextlib

import fsspec
import pytest


@pytest.fixture
def files(unstarted):
    return unstarted.start(workers=0).client().files


def test_a_move_onto_or_into_itself_loses_nothing(files):
    for source, target in [
        ("/d/", "/d"),
        ("/d/", "/d/in"),
        ("/d/*", "/d/"),
        (["/d/file"], "/d/"),
        ("/d", "/d/in"),
    ]:
        files.pipe("/d/file", b"precious")
        with contextlib.suppress(OSError, ValueError):
            files.mv(source, target, recursive=True)
        assert [files.cat_file(path) for path in files.find("/d")] == [b"precious"], (source, target)
        files.rm("/d", recursive=True)


def test_a_block_that_raises_keeps_the_old_file_however_it_was_opened(unstarted, files):
    where = {"access_file": str(unstarted.access)}
    ways = {
        "text": lambda: files.open("/file", "w"),
        "compressed": lambda: files.open("/file", "wt", compression="gzip"),
        "by its URL": lambda: fsspec.open("tablestack:///file", "w", **where),
    }
    for way, open_file in ways.items():
        files.pipe("/file", b"precious")
        with pytest.raises(ZeroDivisionError), open_file() as file:
            file.write("half")
            raise ZeroDivisionError
        assert files.cat_file("/file") == b"precious", way
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            with open_file() as file:
                file.write("written while another error is handled")
        assert files.cat_file("/file") != b"precious", way
