"""What people who come from a process pool expect: their own modules, pandas, joblib and shared arguments."""

import errno
import importlib
import os
import sys
import threading

import fsspec
import joblib
import numpy
import pandas
import pytest

import tablestack
import tablestack.joblib


@pytest.fixture
def own(tmp_path, monkeypatch, name):
    """A package that no worker can import."""
    package = tmp_path / f"own_{name}"
    (package / "spaced").mkdir(parents=True)
    (package / "spaced/late.py").write_text("FACTOR = 3\n")
    (package / "__init__.py").write_text(
        "import threading, tablestack\n"
        "LOCK = threading.Lock()\n"
        "class Box:\n    def __init__(self, n): self.n = n\n"
        "def triple(box):\n    from .spaced import late\n    with LOCK: return Box(box.n * late.FACTOR)\n"
        "def delegate(box): return tablestack.current_task().spawn(triple, box)\n"
        "def version(): return 1\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module(package.name)
    del sys.modules[package.name]


def test_a_function_has_its_submitters_modules(executor, own):
    box = executor.submit(own.triple, own.Box(2)).result()
    assert type(box) is own.Box and box.n == 6
    assert executor.future(executor.submit(own.delegate, box).result()).result().n == 18
    assert "box.n * late.FACTOR" in str(executor.submit(own.triple, None).exception().__cause__)


def test_a_module_that_is_reloaded_here_is_reloaded_there(lone, own):
    with lone.executor() as executor:
        assert executor.submit(own.version).result() == 1
        with open(own.__file__, "a") as file:
            file.write("def version(): return 2\n")
        assert executor.submit(importlib.reload(own).version).result() == 2


@pytest.mark.parametrize(
    "shared",
    [os.urandom(1 << 20), numpy.arange(1 << 17).reshape(2, -1).T, {str(n): n for n in range(80_000)}],
    ids=["bytes", "array", "dict"],
)
def test_an_argument_that_calls_share_is_stored_once(executor, shared, monkeypatch):
    executor.submit(int)
    sizes, store = {}, executor._caller._constant
    monkeypatch.setattr(executor._caller, "_constant", lambda it: sizes.setdefault(it, store(it)))
    futures = [executor.submit(lambda a, b, c: (a, len(b), c), [[]] * n, shared, c=n) for n in range(20)]
    assert [it.result() for it in futures] == [([[]] * n, len(shared), n) for n in range(20)]
    # The first call cannot know which of its arguments the others will have.
    assert sum(map(len, sizes)) < (2.2 if isinstance(shared, dict) else 1.1) * 2**20


def test_large_arguments_keep_their_identities_and_each_call_gets_its_own_copy(lone):
    def change(array, holder, earlier, *, again):
        array += earlier
        return holder[0] is array is again, int(array.sum())

    array = numpy.zeros(100_000)
    with lone.executor() as executor:
        one = executor.submit(int, 1)
        futures = [executor.submit(change, array, [array], one, again=array) for _ in range(4)]
        assert [future.result() for future in futures] == [(True, 100_000)] * 4


def test_pandas_reads_and_writes_the_clusters_files_inside_a_function(cluster, executor, name):
    def double(folder):
        frame = pandas.read_csv(f"{folder}/in.csv.gz").assign(n=lambda it: it.n * 2)
        frame.to_parquet(f"{folder}/out.parquet")
        frame.to_parquet(f"{folder}/parts", partition_cols=["key"])

    folder = f"tablestack:///{name}"
    pandas.DataFrame({"key": ["a", "b"], "n": [1, 2]}).to_csv(f"{folder}/in.csv.gz")
    executor.submit(double, folder).result()
    assert pandas.read_parquet(f"{folder}/out.parquet").n.tolist() == [2, 4]
    assert executor.submit(pandas.read_parquet, f"{folder}/parts").result().n.sum() == 6
    assert type(executor.submit(pandas.read_csv, f"{folder}/none").exception()) is FileNotFoundError


def test_a_function_uses_its_own_cluster_though_its_user_has_a_local_one(cluster, executor, name, tmp_path):
    def read():
        os.environ["XDG_DATA_HOME"] = str(tmp_path)
        return fsspec.filesystem("tablestack").cat(f"/{name}")

    # The workers of `tablestack up` hide this file, so their tasks find it empty.
    (tmp_path / "tablestack/local").mkdir(parents=True)
    (tmp_path / "tablestack/local/access.toml").touch()
    cluster.files.pipe(f"/{name}", b"ours")
    assert executor.submit(read).result() == b"ours"


def test_a_functions_files_appear_only_if_it_succeeds_and_it_never_reads_what_it_has_replaced(
    cluster, executor, name
):
    def replace_and_read():
        files = fsspec.filesystem("tablestack")
        files.pipe({f"/{name}/kept": b"new!", f"/{name}/more/added": b""})
        files.rm(f"/{name}/removed")
        assert files.find(f"/{name}") == [f"/{name}/kept", f"/{name}/more/added"]
        assert files.size(f"/{name}/kept") == 4
        return files.cat(f"/{name}/kept")

    cluster.files.pipe(before := {f"/{name}/kept": b"old", f"/{name}/removed": b"old"})
    assert executor.submit(replace_and_read).exception().errno == errno.EBUSY
    assert cluster.files.cat(cluster.files.find(f"/{name}")) == before


def test_joblib_runs_its_calls_as_tasks(cluster):
    def square(n):
        assert tablestack.current_task().slots == 2
        return n * n

    calls = [joblib.delayed(square)(n) for n in range(300)]
    squares = [n * n for n in range(300)]
    with joblib.parallel_config(backend="tablestack", client=cluster, slots=2):
        assert joblib.Parallel()(calls) == squares
        both = [joblib.Parallel(n_jobs=2, return_as="generator")(calls) for _ in range(2)]
        assert [list(each) for each in both] == [squares] * 2
        with joblib.Parallel(n_jobs=2) as parallel:
            with pytest.raises(TypeError, match="multiply"):
                parallel([joblib.delayed(square)("a"), *calls])
            with pytest.raises(TypeError, match="pickle"):
                parallel([*calls, joblib.delayed(square)(threading.Lock())])
            assert parallel(calls) == squares
