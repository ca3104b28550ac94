"""What fsspec would do in several steps, with another client in between."""

import concurrent.futures
import contextlib
import errno
import gc
import glob
import gzip
import os
import pickle
import runpy
import threading
import time
from pathlib import PurePath

import fsspec
import pandas
import pyarrow.dataset
import pytest

import tablestack


@pytest.fixture
def files(cluster):
    with tablestack.Client() as client:
        yield client.files


@pytest.fixture
def other(cluster):
    return cluster.files


def contents(files, folder):
    return {path.removeprefix(folder): files.cat_file(path) for path in files.find(folder)}


def after_each(monkeypatch, owner, method, action):
    """Has `action` come between a look and what is done about it."""
    look = getattr(owner, method)

    def interleaved(*args, **kwargs):
        try:
            return look(*args, **kwargs)
        finally:
            action()

    monkeypatch.setattr(owner, method, interleaved)


@pytest.mark.parametrize("source", ["day/", "day/*", ["day/a", "day/deep"]])
@pytest.mark.parametrize("is_merged", [False, True])
def test_a_move_loses_nothing_that_is_saved_meanwhile(files, other, name, monkeypatch, source, is_merged):
    other.pipe({f"/{name}/day/a": b"0", f"/{name}/day/deep/b": b"b"})
    if is_merged:
        other.pipe(f"/{name}/archive/deep/old", b"old")
    saves = []

    def save():
        if other.exists(f"/{name}/day/a"):
            saves.append(b"%d" % (len(saves) + 1))
            other.pipe(f"/{name}/day/a", saves[-1])

    after_each(monkeypatch, files, "info", save)
    source = [f"/{name}/{each}" for each in source] if isinstance(source, list) else f"/{name}/{source}"
    files.mv(source, f"/{name}/archive", recursive=True)
    moved = {"/archive/a": saves[-1], "/archive/deep/b": b"b"}
    assert contents(other, f"/{name}") == moved | ({"/archive/deep/old": b"old"} if is_merged else {})


def test_moves_and_removals_of_several_names_are_whole_or_refused(files, name):
    paths = [f"/{name}/{each}" for each in ["a", "b", "missing"]]
    files.pipe(dict.fromkeys(paths[:2], b"x"))
    for refused in [
        lambda: files.mv(paths, f"/{name}/to/"),
        lambda: files.mv(paths, f"/{name}/to/", recursive=True),
        lambda: files.rm([f"/{name}/0", *paths[:2]]),
    ]:
        with pytest.raises(FileNotFoundError):
            refused()
    with pytest.raises(ValueError):
        files.mv(paths[:2], [f"/{name}/only"])
    assert files.find(name) == paths[:2]
    files.mv(paths[:2], [f"/{name}/d/1/a", f"/{name}/d/2/b"])
    files.mv(f"/{name}/d/*/?", f"/{name}/e")
    files.mv(f"/{name}/e/", f"/{name}/f")
    assert list(contents(files, f"/{name}")) == ["/f/1/a", "/f/2/b"]
    files.rm(f"/{name}/**", recursive=True)
    assert not files.find(name)


@pytest.mark.parametrize("start", [None, b"", bytes(3 << 20)], ids=["missing", "empty", "large"])
def test_an_append_goes_after_one_that_has_overtaken_it(files, other, name, monkeypatch, start):
    if start is not None:
        files.pipe(name, start)
    rivals = [b"first ", b"second "]

    def overtake():
        monkeypatch.undo()
        with other.open(name, "ab") as file:
            file.write(rivals.pop(0))

    with files.open(name, "ab", block_size=4) as file:
        file.write(b"mine")
        overtake()
        after_each(monkeypatch, tablestack.open_files, "_add", overtake)
    assert files.cat(name) == (start or b"") + b"first second mine"


def test_appends_side_by_side_are_all_kept(files, name):
    def append(number):
        with files.open(name, "a") as file:
            print(number, file=file)

    with concurrent.futures.ThreadPoolExecutor(3) as threads:
        list(threads.map(append, range(18)))
    assert sorted(map(int, files.cat(name).split())) == list(range(18))


def test_to_create_replaces_nothing(files, other, name, monkeypatch):
    after_each(monkeypatch, files, "exists", lambda: other.pipe(name, b"winner"))
    for create, refusal in [
        (lambda: files.pipe_file(name, b"loser", mode="create"), FileExistsError),
        (lambda: files.put_file(__file__, name, mode="create"), FileExistsError),
        (lambda: files.touch(name, truncate=False), NotImplementedError),
    ]:
        with pytest.raises(refusal):
            create()
        assert other.cat(name) == b"winner"
        other.rm(name)


def test_a_copy_that_is_to_create_replaces_nothing(files, name):
    files.pipe({f"/{name}/source": b"source", f"/{name}/taken": b"taken"})
    for copy in [files.copy, files.cp_file]:
        with pytest.raises(FileExistsError):
            copy(f"/{name}/source", f"/{name}/taken", mode="create")
    files.copy(f"/{name}/source", f"/{name}/free", mode="create")
    assert contents(files, f"/{name}") == {"/source": b"source", "/taken": b"taken", "/free": b"source"}


def test_a_transaction_saves_all_that_it_wrote_in_order(files, name):
    parts = {f"/{name}/parts/{number}": os.urandom(60_000) for number in range(20)}
    parts[f"/{name}/parts/large"] = os.urandom(7 << 20)
    files.pipe({f"/{name}/log": b"0", f"/{name}/anew": b"old"})
    with files.transaction:
        for path, mode, text in [("log", "a", 1), ("log", "a", 2), ("anew", "w", 1), ("anew", "a", 2)]:
            with files.open(f"/{name}/{path}", mode) as file:
                file.write(str(text))
        with files.open(f"/{name}/zipped", "wb", compression="gzip") as file:
            file.write(b"zipped")
        files.pipe(parts)
        files.cp(f"/{name}/log", f"/{name}/copy")
        assert contents(files, f"/{name}") == {"/log": b"0", "/anew": b"old"}
    assert [files.cat(f"/{name}/{path}") for path in ["log", "anew", "copy"]] == [b"012", b"12", b"0"]
    assert gzip.decompress(files.cat(f"/{name}/zipped")) == b"zipped"
    assert files.cat(list(parts)) == parts


def test_a_transaction_that_cannot_be_whole_saves_nothing(files, other, name):
    files.pipe(f"/{name}/first", b"old")
    kept = []

    def lose_a_name():
        files.pipe_file(f"/{name}-taken", b"", mode="create")
        with concurrent.futures.ThreadPoolExecutor() as rival:
            rival.submit(other.touch, f"/{name}-taken").result()

    for flaw, refusal in [
        (lambda: kept.append(files.open(f"/{name}/open", "w")), ValueError),
        (lose_a_name, FileExistsError),
        (files.start_transaction, tablestack.Error),
        (lambda: files.mv(f"/{name}/first", f"/{name}/moved"), tablestack.Error),
        (lambda: files.rm(f"/{name}", recursive=True), tablestack.Error),
    ]:
        with pytest.raises(refusal), files.transaction:
            files.pipe(f"/{name}/first", b"new")
            flaw()
        assert contents(files, f"/{name}") == {"/first": b"old"}
    with pytest.raises(ValueError):
        kept[0].write("late")


def test_a_transaction_that_fails_undoes_no_other_threads_write(files, name):
    with pytest.raises(KeyError), files.transaction, concurrent.futures.ThreadPoolExecutor() as threads:
        threads.submit(files.pipe, name, b"confirmed").result()
        raise KeyError
    assert files.cat(name) == b"confirmed"


def test_a_file_is_committed_by_hand_only_when_it_is_whole(files, name):
    file = files.open(name, "wb", autocommit=False, block_size=2)
    file.write(b"whole")
    with pytest.raises(ValueError):
        file.commit()
    file.close()
    assert not files.exists(name)
    file.commit()
    assert files.cat(name) == b"whole"


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
def test_closing_a_compressed_file_saves_it_or_raises(files, name, compression):
    with files.open(name, "w", compression=compression) as file:
        file.write("text")
    assert files.read_text(name, compression=compression) == "text"
    files.mkdir(f"{name}-folder")
    with pytest.raises(IsADirectoryError), files.open(f"{name}-folder", "w", compression=compression) as file:
        file.write("text")


@pytest.mark.parametrize(
    "mode, compression", [("wb", None), ("w", None), ("a", None), ("w", "gzip"), ("wb", "zip")]
)
def test_a_report_of_a_failing_block_is_saved_or_refused(files, name, mode, compression):
    @contextlib.contextmanager
    def reporting(close):
        report = files.open(name, mode, compression=compression)
        try:
            yield
        finally:
            report.write(b"it failed" if "b" in mode else "it failed")
            close(report)

    def by_with(report):
        with report:
            pass

    with pytest.raises(OSError, match="not saved") as caught, reporting(lambda report: report.close()):
        raise KeyError
    assert isinstance(caught.value.__context__, KeyError) and not files.exists(name)
    with pytest.raises(KeyError), reporting(by_with):
        raise KeyError
    assert files.read_text(name, compression=compression) == "it failed"


def test_an_installed_package_that_closes_a_report_of_a_failing_block_is_told(files, name, tmp_path):
    module = tmp_path / "site-packages/reporting.py"
    module.parent.mkdir()
    module.write_text(
        "def end(self, *_):\n    self.file.write(b'failed')\n    self.file.close()\n    return True"
    )

    class Reporter(contextlib.AbstractContextManager):
        file = files.open(name, "wb")
        __exit__ = runpy.run_path(str(module), run_name="reporting")["end"]

    with pytest.raises(OSError, match="not saved"), Reporter():
        raise KeyError


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])
def test_a_file_that_is_given_up_makes_no_other_error(files, name, compression):
    files.pipe(name, b"old")
    with pytest.raises(KeyError), files.open(name, "w", compression=compression) as file:
        file.write("half")
        raise KeyError
    with pytest.raises(LookupError):
        files.open(name, "w", compression=compression, encoding="no such")
    del file
    gc.collect()
    assert files.cat(name) == b"old"


def test_a_reader_never_goes_on_in_another_version(files, name):
    files.pipe(name, b"old")
    with files.open(name) as file:
        file.read(1)
        pickled = pickle.dumps(file)
        assert pickle.loads(pickled).read() == b"ld"
        files.pipe(name, b"newer")
        assert file.info()["size"] == 3
    with pytest.raises(OSError) as caught:
        pickle.loads(pickled)
    assert caught.value.errno == errno.ESTALE
    assert files.cat_ranges([name, name], [0, -2], [2, None]) == [b"ne", b"er"]


def test_a_mapping_removes_just_what_it_is_told_or_raises(files, name, monkeypatch):
    mapping = files.get_mapper(name)
    mapping.update({"a1": b"plain", "a[1]": b"odd"})
    assert mapping.pop("a[1]") == b"odd" and dict(mapping) == {"a1": b"plain"}

    def fail(*_):
        raise tablestack.Unavailable

    with monkeypatch.context() as outage:
        outage.setattr(files, "_change_names", fail)
        for remove in [mapping.clear, lambda: mapping.pop("a1")]:
            with pytest.raises(tablestack.Unavailable):
                remove()
    mapping.clear()
    assert not mapping


def test_a_mapping_gives_several_keys_as_it_gives_each(files, name, monkeypatch):
    mapping, values = files.get_mapper(name), {"b": b"plain", "a[1]": b"odd", "./c": b"indirect"}
    mapping.setitems(values)
    for on_error in ["raise", "omit", "return"]:
        assert mapping.getitems([*values], on_error) == values
    assert mapping.getitems(["b", "none"], "omit") == {"b": b"plain"}
    assert isinstance(mapping.getitems(["b", "none"], "return")["none"], KeyError)
    with pytest.raises(KeyError):
        mapping.getitems(["b", "none"])

    def fail(*_, **__):
        raise tablestack.Unavailable

    monkeypatch.setattr(files, "cat_file", fail)
    assert isinstance(mapping.getitems(["b"], "return")["b"], tablestack.Unavailable)
    with pytest.raises(tablestack.Unavailable):
        mapping.getitems(["b"], "omit")


def test_a_name_is_not_taken_for_a_pattern_that_means_other_files(files, name, tmp_path):
    folder, before = f"/{name}", {"/a1": b"plain", "/a[1]": b"odd", "/b?": b"odd", "/bb": b"plain"}
    files.pipe({folder + path: data for path, data in before.items()})
    for source in [f"{folder}/a[1]", f"{folder}/b?", files.ls(folder, detail=False)]:
        for act, *target in [
            (files.rm,),
            (files.cat,),
            (files.mv, f"{folder}/to/"),
            (files.copy, f"{folder}/to/"),
            (files.get, f"{tmp_path}/"),
        ]:
            with pytest.raises(OSError, match="glob.escape"):
                act(source, *target)
    assert contents(files, folder) == before

    files.rm([glob.escape(f"{folder}/a[1]"), f"{folder}/[b]b", f"{folder}/[{'x' * 300}]"])
    assert files.cat(f"{folder}/b?") == b"odd"
    assert contents(files, folder) == {"/a1": b"plain", "/b?": b"odd"}


def test_a_copy_of_a_list_leaves_out_nothing_in_silence(files, name, tmp_path):
    here, local = [f"/{name}/a", f"/{name}/b"], [f"{tmp_path}/a", f"{tmp_path}/b"]
    files.pipe(dict.fromkeys(here, b"bytes"))
    files.get(here, local)
    for copy, sources, folder in [
        (files.copy, here, f"/{name}/to/"),
        (files.get, here, f"{tmp_path}/to/"),
        (files.put, local, f"/{name}/to/"),
    ]:
        with pytest.raises(ValueError, match="2 sources"):
            copy(sources, [f"{folder}one"])
        with pytest.raises(FileNotFoundError):
            copy([*sources, f"/{name}/none"], folder, recursive=True)
    assert files.find(name) == here


def make_local(folder, *paths):
    for path in paths:
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text(path)


def test_put_takes_no_local_name_for_a_pattern(files, name, tmp_path):
    make_local(tmp_path, "a1", "a[1]", "b[1]")
    for source in [f"{tmp_path}/a[1]", [f"{tmp_path}/a1", f"{tmp_path}/b[1]"]]:
        with pytest.raises(OSError, match="glob.escape"):
            files.put(source, f"/{name}/")
    files.put(glob.escape(f"{tmp_path}/a[1]"), f"/{name}/")
    assert contents(files, f"/{name}") == {"/a[1]": b"a[1]"}


def test_a_copy_from_a_path_object_keeps_its_tree(files, name, tmp_path):
    make_local(tmp_path, "tree/a/x", "tree/b/x")
    files.put(tmp_path / "tree", f"/{name}/put", recursive=True)
    files.copy(PurePath(f"/{name}/put"), f"/{name}/copy", recursive=True)
    files.get(PurePath(f"/{name}/copy"), tmp_path / "got", recursive=True)
    assert [(tmp_path / "got" / it / "x").read_text() for it in "ab"] == ["tree/a/x", "tree/b/x"]


def test_no_copy_of_a_list_overwrites_what_it_copies(files, name, tmp_path):
    make_local(tmp_path, "a/x", "b/x")
    files.put(str(tmp_path), f"/{name}", recursive=True)
    for copy, top, target in [
        (files.put, tmp_path, f"/{name}/to/"),
        (files.copy, f"/{name}", f"/{name}/to/"),
        (files.get, f"/{name}", f"{tmp_path}/to/"),
    ]:
        for sources, recursive in [([f"{top}/a/x", f"{top}/b/x"], False), ([f"{top}/a", f"{top}/b"], True)]:
            with pytest.raises(OSError, match="would overwrite"):
                copy(sources, target, recursive=recursive)


def test_put_takes_no_folder_for_empty(files, name, tmp_path, monkeypatch):
    def scandir(path, real=os.scandir):
        if str(path).endswith("locked"):
            raise PermissionError(path)
        return real(path)

    make_local(tmp_path, "real/x", "links/y", "other/locked/z")
    (tmp_path / "links/link").symlink_to(tmp_path / "real")
    with pytest.raises(OSError, match="link to a folder"):
        files.put(f"{tmp_path}/links", f"/{name}", recursive=True)
    with monkeypatch.context() as patch, pytest.raises(PermissionError):
        patch.setattr(os, "scandir", scandir)
        files.put(f"{tmp_path}/other", f"/{name}", recursive=True)
    files.put(f"{tmp_path}/links/link", f"/{name}", recursive=True)
    files.put(f"{tmp_path}/links", f"/{name}", recursive=True, maxdepth=1)
    assert contents(files, f"/{name}") == {"/x": b"real/x", "/links/y": b"links/y"}


def test_a_mapping_that_is_made_from_a_url_passes_an_outage_on(cluster, name, monkeypatch):
    def fail(*_):
        raise tablestack.Unavailable

    mapping = fsspec.get_mapper(f"tablestack:///{name}")
    monkeypatch.setattr(mapping.fs, "_change_names", fail)
    with pytest.raises(tablestack.Unavailable):
        mapping.clear()
    with pytest.raises(tablestack.Unavailable):
        del mapping["key"]


def test_a_mapping_stays_ours_when_it_is_pickled_and_those_of_others_stay_theirs(cluster, name):
    mapping = pickle.loads(pickle.dumps(fsspec.get_mapper(f"tablestack:///{name}")))
    mapping.update({"a1": b"plain", "a[1]": b"odd"})
    assert mapping.pop("a[1]") == b"odd" and dict(mapping) == {"a1": b"plain"}
    mapping.clear()
    assert not mapping
    assert type(fsspec.get_mapper(f"memory://{name}")) is fsspec.FSMap


@pytest.fixture(params=["copy", "get", "put"])
def copier(request, files, name, tmp_path):
    """One of the three ways to copy, the folder of its sources, and that of its targets with what it then holds."""
    make_local(tmp_path / "from", "a", "b", "one/f", "deep/only/f", "deep/only/g")
    files.put(f"{tmp_path}/from", f"/{name}/from", recursive=True)
    top = f"{tmp_path}/from" if request.param == "put" else f"/{name}/from"
    system, to = (
        (fsspec.filesystem("file"), f"{tmp_path}/to") if request.param == "get" else (files, f"/{name}/to")
    )
    return getattr(files, request.param), top, to, lambda: contents(system, to)


@pytest.mark.parametrize("kinds", [(tuple, tuple), (list, tuple), (tuple, list), (iter, list)])
def test_each_source_goes_to_its_own_target_whatever_holds_them(copier, kinds):
    copy, top, to, copied = copier
    copy(kinds[0]([f"{top}/b", f"{top}/a"]), kinds[1]([f"{to}/of-b", f"{to}/of-a"]))
    assert copied() == {"/of-a": b"a", "/of-b": b"b"}


def test_a_recursive_copy_between_two_lists_takes_the_trees_along(copier):
    copy, top, to, copied = copier
    copy([f"{top}/one", f"{top}/one/f", f"{top}/a"], [f"{to}/x", f"{to}/x/f", f"{to}/y"], recursive=True)
    copy([f"{top}/deep"], [f"{to}/z"], recursive=True)
    assert copied() == {
        "/x/f": b"one/f",
        "/y": b"a",
        "/z/only/f": b"deep/only/f",
        "/z/only/g": b"deep/only/g",
    }


def test_a_copy_to_a_depth_keeps_the_shape_of_its_tree(copier):
    copy, top, to, copied = copier
    copy(f"{top}/one/", f"{to}/x", recursive=True, maxdepth=1)
    copy(f"{top}/one", f"{to}/y/", recursive=True, maxdepth=1)
    copy(f"{top}/deep", f"{to}/z", recursive=True, maxdepth=2)
    assert sorted(copied()) == ["/x/f", "/y/one/f", "/z/only/f", "/z/only/g"]


def test_a_put_of_the_folder_above_stays_within_its_target(files, name, tmp_path):
    make_local(tmp_path, "inner/f")
    files.put(f"{tmp_path}/inner/..", f"/{name}/to/", recursive=True)
    assert contents(files, f"/{name}") == {"/to/inner/f": b"inner/f"}


def test_a_copy_overwrites_nothing_that_it_has_yet_to_read(files, name):
    folder, before = f"/{name}", {"/a": b"new", "/old/a": b"old"}
    files.pipe({folder + path: data for path, data in before.items()})
    both = [f"{folder}/a", f"{folder}/old/a"]
    for sources, targets in [
        (f"{folder}/", f"{folder}/old"),
        (f"{folder}/*", f"{folder}/old"),
        (both, both[::-1]),
    ]:
        with pytest.raises(OSError, match="before it has read it"):
            files.copy(sources, targets, recursive=True)
    assert contents(files, folder) == before
    files.copy(both[::-1], [f"{folder}/older", f"{folder}/old/a"])
    assert contents(files, folder) == {"/a": b"new", "/old/a": b"new", "/older": b"old"}


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("mode", ["w", "wb", "a"])
def test_a_file_that_is_collected_with_a_cycle_is_saved_whole(files, name, mode, compression):
    # A collection in between would put the objects in another order.
    gc.disable()
    try:
        cycle = [files.open(name, mode, compression=compression)]
        cycle[0].write(b"whole" if "b" in mode else "whole")
        cycle.append(cycle)
        del cycle
        gc.collect()
    finally:
        gc.enable()
    assert files.read_text(name, compression=compression) == "whole"


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_threads_that_share_a_file_lose_no_write_and_double_none(files, name, mode):
    def write(thread):
        for number in range(200):
            file.write(b"%d %d\n" % (thread, number))

    with files.open(name, mode, block_size=64) as file, concurrent.futures.ThreadPoolExecutor(4) as pool:
        # Another thread gets its turn whenever a block has just been sent.
        send = file._upload_chunk
        file._upload_chunk = lambda final: (send(final), time.sleep(0.001))[0]
        list(pool.map(write, range(4)))
    lines = [b"%d %d" % (thread, number) for thread in range(4) for number in range(200)]
    assert sorted(files.cat_file(name).splitlines()) == sorted(lines)


def test_threads_that_share_a_file_read_each_line_once(files, name):
    lines = [b"%03d\n" % number for number in range(200)]
    files.pipe(name, b"".join(lines))
    for take in [lambda file: file.read(4), lambda file: file.readline()]:
        with files.open(name, block_size=16) as file, concurrent.futures.ThreadPoolExecutor(4) as pool:
            assert sorted(pool.map(take, [file] * len(lines))) == lines


def test_no_append_hides_what_an_archive_holds(files, name):
    with files.open(f"{name}.zip", "wb", compression="infer") as file:
        file.write(b"old")
    for mode, compression in [("ab", "zip"), ("a", "infer")]:
        with pytest.raises(ValueError, match="zip"):
            files.open(f"{name}.zip", mode, compression=compression)
    assert files.read_text(f"{name}.zip", compression="zip") == "old"
    for part in "ab":
        with files.open(f"{name}.gz", "a", compression="infer") as file:
            file.write(part)
    assert files.read_text(f"{name}.gz", compression="gzip") == "ab"


def test_a_file_that_is_appended_to_tells_its_position_from_its_start(files, name):
    for _ in range(2):
        with files.open(name, "ab") as file:
            if file.tell() == 0:
                file.write(b"head ")
            file.write(b"row ")
            end = file.tell()
    assert (files.cat_file(name), end) == (b"head row row ", 13)


def test_an_append_counts_what_its_transaction_has_written(files, name):
    files.pipe(f"/{name}/old", b"old ")
    with files.transaction:
        for path in ["new", "new", "old", "old"]:
            with files.open(f"/{name}/{path}", "ab") as file:
                file.write(b"%d " % file.tell())
        files.pipe(f"/{name}/anew", b"anew ")
        with files.open(f"/{name}/anew", "ab") as file:
            file.write(b"%d " % file.tell())
    assert contents(files, f"/{name}") == {"/new": b"0 2 ", "/old": b"old 4 6 ", "/anew": b"anew 5 "}


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
@pytest.mark.parametrize("way", ["open", "gzip", "url", "pandas"])
def test_text_has_one_byte_order_mark_at_its_start(files, name, encoding, way):
    compression = "gzip" if way == "gzip" else None

    def write_a_line(path, mode):
        url = f"tablestack://{path}"
        if way == "pandas":
            return pandas.Series([1]).to_csv(url, mode=mode, encoding=encoding, header=False, index=False)
        opener = fsspec.open if way == "url" else files.open
        with opener(url, mode, compression=compression, encoding=encoding) as file:
            file.write("1\n")

    for first in "wa":
        for mode in [first, "a"]:
            write_a_line(f"/{name}/{first}", mode)
        with files.open(f"/{name}/{first}", compression=compression) as file:
            assert file.read() == "1\n1\n".encode(encoding)
    with files.open(f"/{name}/binary", "wb") as file:
        assert not file.seekable()


def test_a_move_takes_any_collection_for_a_list(files, name):
    files.pipe({f"/{name}/folder/f": b"f", f"/{name}/g": b"g"})
    moves = {f"/{name}/to/g": f"/{name}/h", f"/{name}/to/folder": f"/{name}/moved"}
    files.mv(dict.fromkeys([f"/{name}/folder", f"/{name}/g"]).keys(), f"/{name}/to/")
    assert contents(files, f"/{name}") == {"/to/folder/f": b"f", "/to/g": b"g"}
    files.mv(moves.keys(), moves.values())
    assert contents(files, f"/{name}") == {"/moved/f": b"f", "/h": b"g"}


def test_a_transaction_covers_every_way_to_its_cluster_and_no_other_cluster(
    files, cluster, lone, name, tmp_path
):
    (copy := tmp_path / "access.toml").write_bytes(cluster.access_file.read_bytes())
    copy.chmod(0o600)

    def publish(version):
        frame = pandas.DataFrame({"key": ["a", "b"], "version": version})
        frame.to_csv(f"tablestack:///{name}/{version}/url", storage_options={"access_file": str(copy)})
        frame.to_parquet(f"/{name}/{version}/parts", filesystem=files, partition_cols=["key"])
        cluster.files.pipe(f"/{name}/{version}/index", b"")
        lone.files.pipe(f"/{name}/{version}", b"")
        assert files.find(name) == []

    with pytest.raises(KeyError), files.transaction:
        publish(1)
        raise KeyError
    with files.transaction:
        publish(2)
    assert files.find(name) == files.find(f"/{name}/2") and len(files.find(name)) == 4
    assert len(lone.files.find(name)) == 2


def test_a_transaction_refuses_what_it_could_not_undo(files, name):
    files.pipe(f"/{name}/old", b"old")
    files.mkdir(f"/{name}/empty")
    for change, *paths in [(files.mv, "old", "new"), (files.rm, "old"), (files.rmdir, "empty")]:
        with pytest.raises(tablestack.Error, match="before or after"), files.transaction:
            change(*(f"/{name}/{path}" for path in paths))
    assert files.ls(name, detail=False) == [f"/{name}/empty", f"/{name}/old"]


def test_a_file_is_moved_only_once_it_is_closed(files, other, name):
    files.pipe(f"/{name}/day/draft", b"old")
    with files.open(f"/{name}/day/draft", "wb") as file:
        file.write(b"new")
        for source in ["day/draft", "day", "day/*"]:
            with pytest.raises(OSError, match="still being written"):
                other.mv(f"/{name}/{source}", f"/{name}/final")
    files.mv(f"/{name}/day/draft", f"/{name}/final")
    assert contents(files, f"/{name}") == {"/final": b"new"}


def test_a_pattern_for_folders_leaves_files_alone(files, name):
    top, tree = f"/{name}", {"/a/x": b"x", "/b[1]/y": b"y", "/notes": b"notes"}
    files.pipe({f"{top}/from{path}": data for path, data in tree.items()})
    files.mv(f"{top}/from/*/", f"{top}/to/", recursive=True)
    assert sorted(contents(files, top)) == ["/from/notes", "/to/a/x", "/to/b[1]/y"]
    files.pipe(f"{top}/to/notes", b"notes")
    files.rm(f"{top}/to/*/", recursive=True)
    with pytest.raises(FileNotFoundError):
        files.rm(f"{top}/to/*/", recursive=True)
    assert sorted(contents(files, top)) == ["/from/notes", "/to/notes"]


def test_a_copy_of_a_pattern_for_folders_takes_no_other_file(copier):
    copy, top, to, copied = copier
    copy(f"{top}/*/", f"{to}/", recursive=True)
    assert sorted(copied()) == ["/deep/only/f", "/deep/only/g", "/one/f"]


@pytest.mark.parametrize("source", [".", PurePath("."), "../inner/."])
def test_a_put_of_the_current_folder_puts_what_it_holds(files, name, tmp_path, monkeypatch, source):
    make_local(tmp_path, "inner/f")
    monkeypatch.chdir(tmp_path / "inner")
    for _ in range(2):
        files.put(source, f"/{name}", recursive=True)
    assert contents(files, f"/{name}") == {"/f": b"inner/f"}


class Meanwhile(fsspec.callbacks.Callback):
    def __init__(self, action):
        super().__init__()
        self.action = action

    def relative_update(self, inc=1):
        self.action()


def test_a_get_that_fails_leaves_the_local_file(files, name, tmp_path):
    files.pipe(name, b"new")
    (local := tmp_path / "local").write_bytes(b"old")
    local.chmod(0o640)
    with pytest.raises(ZeroDivisionError):
        files.get_file(name, local, callback=Meanwhile(lambda: 1 / 0))
    assert (local.read_bytes(), os.listdir(tmp_path)) == (b"old", ["local"])
    files.get(name, local)
    assert (local.read_bytes(), local.stat().st_mode & 0o777) == (b"new", 0o640)


def test_a_put_of_a_file_that_changes_leaves_the_old_one(files, name, tmp_path):
    files.pipe(name, b"old")
    (local := tmp_path / "local").write_bytes(b"1" * (3 << 20))
    with pytest.raises(OSError, match="changed while"):
        files.put_file(local, name, callback=Meanwhile(lambda: local.write_bytes(b"2" * (3 << 20))))
    with pytest.raises(FileNotFoundError) as caught:
        files.put_file(missing := f"{tmp_path}/missing", name)
    assert (files.cat(name), caught.value.filename) == (b"old", missing)
    files.put(local, name)
    assert files.cat(name) == local.read_bytes()


def test_a_transaction_takes_no_write_of_a_pool_for_its_own(files, name):
    def write_from_within(library):
        return eval(
            "lambda: pool.submit(*call).result()", {"__name__": library, "pool": pool, "call": call}
        )()

    call = files.pipe, name, b"confirmed"
    with concurrent.futures.ThreadPoolExecutor() as pool, pytest.raises(KeyError), files.transaction:
        with pytest.raises(tablestack.Error, match="cannot cover"):
            write_from_within("zarr")
        assert not files.exists(name)
        write_from_within("pyarrow")
        raise KeyError
    assert files.cat(name) == b"confirmed"


def test_a_log_is_rotated_while_another_thread_appends_to_it(files, name):
    files.pipe(f"/{name}/log", b"old")
    with files.open(f"/{name}/log", "ab") as file, concurrent.futures.ThreadPoolExecutor() as pool:
        file.write(b"new")
        pool.submit(files.mv, f"/{name}/log", f"/{name}/rotated").result()
    assert contents(files, f"/{name}") == {"/log": b"new", "/rotated": b"old"}


def test_a_folders_name_is_not_taken_for_a_pattern_for_other_folders(files, name):
    files.pipe(before := {f"/{name}/s1/f": b"plain", f"/{name}/s[1]/f": b"odd"})
    with pytest.raises(OSError, match="glob.escape"):
        files.rm(f"/{name}/s[1]/", recursive=True)
    assert files.find(name) == list(before)


def test_a_get_reaches_whoever_holds_the_local_file(files, name, tmp_path):
    files.pipe(name, gzip.compress(b"new"))
    with open(tmp_path / "open", "w+b") as held:
        files.get_file(name, held.name, compression="gzip")
        assert held.read() == b"new"
    os.link(tmp_path / "open", tmp_path / "link")
    files.get(name, tmp_path / "open")
    assert (tmp_path / "link").read_bytes() == files.cat(name)


@pytest.mark.parametrize("commits", [True, False])
def test_arrows_threads_tell_a_transactions_call_from_another_threads(files, name, commits):
    table, both = pyarrow.table({"k": [1, 2]}), threading.Barrier(2)

    def write(folder):
        def visit(_):
            both.wait(120)

        def batches():
            both.wait(120)
            yield from table.to_batches()

        options = {"schema": table.schema, "filesystem": files, "format": "parquet", "file_visitor": visit}
        try:
            pyarrow.dataset.write_dataset(batches(), f"/{name}/{folder}", **options)
        except BaseException:
            both.abort()
            raise

    with concurrent.futures.ThreadPoolExecutor() as pool:
        other = pool.submit(write, "other")
        with contextlib.suppress(ZeroDivisionError), files.transaction:
            write("own")
            other.result()
            assert files.find(f"/{name}") == [f"/{name}/other/part-0.parquet"]
            assert 1 / commits
    assert len(files.find(f"/{name}")) == 1 + commits
