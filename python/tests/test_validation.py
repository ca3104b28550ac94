"""A commit checks all that its function has seen by URL."""

import contextlib
import time

import fsspec
import pytest
from helpers import scalar, until

import tablestack


@pytest.fixture
def race(cluster, tmp_path):
    """Runs `function(pause)`, and has `rival` run while its first attempt pauses."""

    def wait_for(name):
        while not (tmp_path / name).exists():
            time.sleep(0.01)

    def pause():
        (tmp_path / "paused").touch()
        wait_for("go")

    def run(function, rival):
        with cluster.executor() as job:
            future = job.submit(lambda: function(fsspec.filesystem("tablestack"), pause))
            future.add_done_callback(lambda _: (tmp_path / "paused").touch())
            wait_for("paused")
            rival()
            (tmp_path / "go").touch()
            return future.result()

    return run


@pytest.mark.parametrize("existed", [False, True])
def test_an_update_is_not_lost(cluster, name, race, existed):
    def add_row(files, pause):
        rows = files.cat_file(f"/{name}") if files.exists(f"/{name}") else b""
        pause()
        files.pipe_file(f"/{name}", rows + b" mine")

    if existed:
        cluster.files.pipe_file(f"/{name}", b"old")
    race(add_row, lambda: cluster.files.pipe_file(f"/{name}", b"rival's"))
    assert cluster.files.cat_file(f"/{name}") == b"rival's mine"


def test_an_attempt_sees_one_version_of_a_file(cluster, name, race):
    def read_twice(files, pause):
        first = files.cat_file(f"/{name}")
        pause()
        return first, files.cat_file(f"/{name}")

    cluster.files.pipe_file(f"/{name}", b"old")
    assert race(read_twice, lambda: cluster.files.pipe_file(f"/{name}", b"new")) == (b"new", b"new")


def test_a_folder_is_deleted_only_as_it_was_listed(cluster, name, race):
    def pack(files, pause):
        packed = [files.cat_file(path) for path in files.ls(f"/{name}", detail=False)]
        files.rm(f"/{name}", recursive=True)
        pause()
        return packed

    cluster.files.pipe_file(f"/{name}/early", b"1")
    assert race(pack, lambda: cluster.files.pipe_file(f"/{name}/late", b"2")) == [b"1", b"2"]


def test_functions_see_each_others_names(cluster, name):
    def take_next_number(mark):
        files = fsspec.filesystem("tablestack")
        number = len(files.ls(f"/{name}"))
        files.pipe_file(f"/{name}/{mark}", b"")
        return number

    cluster.files.mkdir(f"/{name}")
    with cluster.executor() as job:
        assert sorted(job.map(take_next_number, range(24))) == list(range(24))


@pytest.mark.parametrize(("path", "attempts"), [("new", 2), ("below/new", 1)])
def test_a_listing_is_outdated_only_by_its_own_names(cluster, name, race, path, attempts):
    def list_names(files, pause):
        names = files.ls(f"/{name}", detail=False)
        pause()
        return len(names), tablestack.current_task().attempt

    cluster.files.mkdir(f"/{name}/below")
    assert race(list_names, lambda: cluster.files.pipe_file(f"/{name}/{path}", b"")) == (attempts, attempts)


@pytest.mark.parametrize(("exist_ok", "attempts"), [(True, 1), (False, 2)])
def test_a_rival_that_makes_the_folder_matters_only_if_that_is_an_error(
    cluster, name, race, exist_ok, attempts
):
    def make(files, pause):
        with contextlib.suppress(FileExistsError):
            files.makedirs(f"/{name}/new", exist_ok=exist_ok)
        with fsspec.open(f"tablestack:///{name}/new/mine", "wb"):
            pause()
        return tablestack.current_task().attempt

    assert race(make, lambda: cluster.files.pipe_file(f"/{name}/new/rivals", b"")) == attempts
    assert len(cluster.files.ls(f"/{name}/new")) == 2


@pytest.mark.parametrize(
    ("old", "path", "new", "answer"),
    [
        ("a/b", "a", "a", "found"),
        ("a", "a/b", "a/b", "found"),
        ("a/c", "a/b", "a", "NotADirectoryError"),
    ],
)
def test_a_refusal_is_validated(cluster, name, race, old, path, new, answer):
    def look(files, pause):
        try:
            files.cat_file(f"/{name}/{path}")
            return "found"
        except OSError as error:
            return type(error).__name__
        finally:
            pause()

    def replace():
        cluster.files.rm(f"/{name}/a", recursive=True)
        cluster.files.pipe_file(f"/{name}/{new}", b"")

    cluster.files.pipe_file(f"/{name}/{old}", b"")
    assert race(look, replace) == answer


def test_functions_that_race_for_a_url_take_turns(cluster, name, tmp_path):
    def add(is_slow):
        files, attempt = fsspec.filesystem("tablestack"), 1 + len(list(tmp_path.glob("read*")))
        count = int(files.cat_file(f"/{name}"))
        if is_slow:
            (tmp_path / f"read{attempt}").touch()
            while not (tmp_path / f"go{attempt}").exists():
                time.sleep(0.01)
        files.pipe_file(f"/{name}", b"%d" % (count + 1))

    def race_attempt(attempt):
        until(lambda: slow.done() or (tmp_path / f"read{attempt}").exists())
        job.options(id=f"rival{attempt}").submit(add, False)
        has_tried = (
            f"job = '{name}' and id = 'rival{attempt}' and attempts > 0 and state in ('done', 'ready')"
        )
        until(lambda: scalar(cluster, f"select count(*) from tasks where {has_tried}"))
        (tmp_path / f"go{attempt}").touch()

    cluster.files.pipe_file(f"/{name}", b"0")
    with cluster.executor(name) as job:
        slow = job.submit(add, True)
        for attempt in range(1, 9):
            race_attempt(attempt)
        (tmp_path / "go9").touch()
    assert cluster.files.cat_file(f"/{name}") == b"9"
    assert not (tmp_path / "read9").exists()


def test_a_listing_is_that_of_the_watched_directory(cluster, name, tmp_path):
    def look(number):
        files, has_listed = fsspec.filesystem("tablestack"), tmp_path / str(number)
        if not has_listed.exists():
            first = files.ls(f"/{name}/a/data", detail=False)
            has_listed.touch()
            while files.ls(f"/{name}/a/data", detail=False) == first:
                pass
            (tmp_path / "saw both").touch()

    def swap():
        for source, target in ["ac", "ba", "cb"]:
            tablestack.current_task().rename(f"/{name}/{source}", f"/{name}/{target}")

    cluster.files.pipe({f"/{name}/a/data/1": b"", f"/{name}/b/data/2": b""})
    with cluster.executor() as job:
        for number in range(30):
            looker = job.submit(look, number)
            until((tmp_path / str(number)).exists)
            job.submit(swap).result()
            looker.result()
    assert not (tmp_path / "saw both").exists()
