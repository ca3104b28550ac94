"""What people who come from a process pool expect: their own modules, pandas, joblib and shared arguments."""

import builtins
import contextlib
import errno
import functools
import importlib
import operator
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import fsspec
import joblib
import numpy
import pandas
import pytest
from helpers import notebook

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
    [os.urandom(1 << 20), numpy.arange(1 << 17).reshape(2, -1).T],
    ids=["bytes", "array"],
)
def test_an_argument_that_calls_share_is_stored_once(executor, shared, monkeypatch):
    executor.submit(int)
    sizes, store = {}, executor._caller._constant
    monkeypatch.setattr(executor._caller, "_constant", lambda it: sizes.setdefault(it, store(it)))
    futures = [executor.submit(lambda a, b, c: (a, len(b), c), [[]] * n, shared, c=n) for n in range(20)]
    assert [it.result() for it in futures] == [([[]] * n, len(shared), n) for n in range(20)]
    assert sum(map(len, sizes)) < 1.1 * 2**20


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


def test_joblib_gives_each_call_a_copy_of_a_generator_that_is_passed(cluster):
    generator = numpy.random.default_rng(7)
    with joblib.parallel_config(backend="tablestack", client=cluster):
        drawn = joblib.Parallel(2, batch_size=1)(
            joblib.delayed(lambda it: it.random())(generator) for _ in "abc"
        )
    assert drawn == [generator.random()] * 3


def test_joblibs_calls_write_to_the_memmap_that_they_are_passed(cluster, tmp_path):
    def fill(part, n):
        part[...] = n

    output = numpy.memmap(tmp_path / "output", int, "w+", offset=16, shape=(4, 3))
    parts = [output[0], output.T[::-1, 1], numpy.asarray(output)[2:, :2], output[2:, 2]]
    with joblib.parallel_config(backend="tablestack", client=cluster):
        joblib.Parallel(2)(joblib.delayed(fill)(part, n) for n, part in enumerate(parts, 1))
        assert output.tolist() == [[1, 1, 1], [2, 2, 2], [3, 3, 4], [3, 3, 4]]
        (tmp_path / "output").unlink()
        assert joblib.Parallel(2)(joblib.delayed(numpy.sum)(part) for part in parts) == [3, 6, 12, 8]
        with pytest.raises(ValueError, match="read-only"):
            joblib.Parallel(2)([joblib.delayed(fill)(output, 0)])


SAMPLES = """
CUTOFF = 0
class Sample:
    def __init__(self, padding): self.padding = padding
    def passing(self): return sum(quality >= CUTOFF for quality in range(40))
def count(sample, cutoff):
    global CUTOFF
    CUTOFF = cutoff
    return sample.passing()
"""


@pytest.mark.parametrize("padding", [0, 100_000])
def test_a_function_and_its_arguments_share_their_globals(executor, padding):
    scope = notebook(SAMPLES)
    for sample in scope["Sample"](bytes(padding)), executor.submit(scope["Sample"], bytes(padding)):
        assert list(executor.map(scope["count"], [sample] * 3, [10, 20, 30])) == [30, 20, 10]


def test_a_function_and_its_arguments_share_their_objects(executor):
    nodes = [object() for _ in range(3)]
    sizes = dict(zip(nodes, "abc"))
    assert list(executor.map(sizes.get, nodes)) == list("abc")
    assert list(executor.map(functools.partial(operator.indexOf, nodes), nodes)) == [0, 1, 2]
    ids = [tablestack.TaskId(executor.submit(abs, -7).id)]
    assert executor.submit(lambda values: (ids, values), ids).result() == (ids, [7])


def test_a_new_executor_runs_a_module_as_it_is_now(cluster, own):
    for factor in 3, 40, 500:
        Path(own.__file__).with_name("spaced").joinpath("late.py").write_text(f"FACTOR = {factor}")
        with cluster.executor() as executor:
            assert executor.submit(own.triple, own.Box(1)).result().n == factor


def write_modules(folder, monkeypatch, sources):
    for module, source in sources.items():
        (file := folder / f"{module}.py").parent.mkdir(exist_ok=True)
        file.write_text(source)
    monkeypatch.syspath_prepend(folder)


def test_a_package_lists_its_modules_on_a_worker_that_lacks_its_folder(executor, tmp_path, monkeypatch):
    listing = (
        "import importlib, pkgutil\n"
        "ALL = [importlib.import_module(f'{__name__}.{it.name}').N for it in pkgutil.iter_modules(__path__)]"
    )
    write_modules(
        tmp_path, monkeypatch, {"filters/__init__": listing, "filters/a": "N = 1", "filters/b": "N = 2"}
    )

    def load(_):
        import filters

        return filters.ALL

    future = executor.submit(load, tablestack.TaskId("gone"))
    shutil.rmtree(tmp_path / "filters")
    executor.options(id="gone").submit(int)
    assert future.result() == [1, 2]


def test_what_modules_draw_as_they_are_imported_follows_from_their_seeds(cluster, tmp_path, monkeypatch):
    seeds = "import numpy, random\nrandom.seed(1), numpy.random.seed(2)\n"
    seeds += "ALL = random, numpy.random, random.Random(3), numpy.random.default_rng(4), numpy.random.RandomState(5)"
    write_modules(
        tmp_path,
        monkeypatch,
        {"seeds": seeds, "deal": "import seeds\nDEAL = [it.random() for it in seeds.ALL]"},
    )

    def load():
        import seeds

        importlib.import_module("wave")
        import deal

        return deal.DEAL, [it.random() for it in seeds.ALL]

    found = []
    for _ in range(2):
        with cluster.executor() as executor:
            found.append(executor.submit(load).result())
    assert found[0][0] == found[1][0] == load()[0]
    assert set(found[0][1]).isdisjoint(found[1][1])
    del sys.modules["seeds"], sys.modules["deal"]


def test_a_module_uses_its_tasks_cluster_as_it_is_imported(cluster, executor, name, tmp_path, monkeypatch):
    source = f"""
import fsspec
files = fsspec.filesystem("tablestack")
TABLE = files.cat("/{name}/table")
def save(path, divisor): files.pipe(path, TABLE), 1 / divisor
"""
    cluster.files.pipe(f"/{name}/table", b"rows")
    write_modules(tmp_path, monkeypatch, {"saving": source})
    save = importlib.import_module("saving").save
    executor.submit(save, f"/{name}/good", 1).result()
    assert type(executor.submit(save, f"/{name}/bad", 0).exception()) is ZeroDivisionError
    assert (
        executor.submit(lambda it: it.cat(f"/{name}/good"), fsspec.filesystem("tablestack")).result()
        == b"rows"
    )
    assert not cluster.files.exists(f"/{name}/bad")
    assert "must name the access file" in str(executor.submit(tablestack.Client).exception())
    del sys.modules["saving"]


def test_a_function_moves_files_and_removes_all_of_a_list_or_none(cluster, executor, name):
    def tidy():
        files = fsspec.filesystem("tablestack")
        files.mv(f"/{name}/b*", f"/{name}/moved/")
        files.mv(f"/{name}/a", f"/{name}/moved/a")
        with contextlib.suppress(FileNotFoundError):
            files.rm([f"/{name}/kept", f"/{name}/missing"])

    cluster.files.pipe({f"/{name}/{each}": b"" for each in ["a", "b", "kept"]})
    executor.submit(tidy).result()
    assert cluster.files.find(name) == [f"/{name}/{each}" for each in ["kept", "moved/a", "moved/b"]]


def test_a_thread_that_raises_before_its_function_returns_fails_the_task(cluster, executor, name):
    def save():
        tablestack.current_task().write(f"/{name}", "first of two")
        raise KeyError

    def work(is_daemon):
        (thread := threading.Thread(target=save, daemon=is_daemon)).start()
        thread.join()

    future = executor.submit(work, False)
    assert "a thread of the function raised" in str(future.exception()) and not cluster.files.exists(name)
    assert b"KeyError" in executor.log(future).stderr
    executor.submit(work, True).result()


@pytest.mark.parametrize(
    "change",
    [
        lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN) and None,
        lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]),
        lambda: os.nice(1),
        lambda: os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]),
        lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20)),
    ],
)
def test_a_task_finds_no_setting_of_an_earlier_one(lone, change):
    def look():
        signals = signal.getsignal(signal.SIGCHLD), signal.pthread_sigmask(signal.SIG_BLOCK, [])
        return signals, os.nice(0), os.sched_getaffinity(0), resource.getrlimit(resource.RLIMIT_FSIZE)

    with lone.executor() as executor:
        before, _, after = (executor.submit(each).result() for each in (look, change, look))
    assert before == after


def test_an_exception_keeps_what_its_constructor_has_assigned(executor):
    class Unreadable(OSError):
        def __init__(self, path):
            super().__init__(path)
            self.errno = errno.EIO

    class BadLine(SyntaxError):
        def __init__(self, number):
            super().__init__("bad line")
            self.lineno = number

    assert executor.submit(Unreadable, "reads").result().errno == errno.EIO
    assert executor.submit(BadLine, 7).result().lineno == 7
    if group := getattr(builtins, "ExceptionGroup", None):

        class Failures(group):
            def __new__(cls, errors):
                return super().__new__(cls, "samples failed", errors)

        returned = executor.submit(Failures, [KeyError("s1")]).result()
        assert (type(returned), returned.message, returned.exceptions[0].args) == (
            Failures,
            "samples failed",
            ("s1",),
        )


def test_an_argument_that_is_a_global_stays_that_global(executor):
    scope = notebook("BASE = {'n': 0}\ndef change(it): it['n'] += 10; return it['n'], BASE['n']")
    sweep = (scope["BASE"] for scope["BASE"]["n"] in range(3))
    assert list(executor.map(scope["change"], sweep)) == [(10, 10), (11, 11), (12, 12)]


def test_functions_that_exec_has_made_keep_their_globals_in_a_value(executor):
    def make():
        spaces = [{"n": n, "__name__": "__main__"} for n in (2, 3)]
        for space in spaces:
            exec("def get(): return n", space)
        return type("Box", (), {})(), [space["get"] for space in spaces]

    made = executor.submit(make)
    assert [get() for get in made.result()[1]] == [2, 3]
    assert executor.submit(lambda value: [get() for get in value[1]], made).result() == [2, 3]


def test_an_executor_keeps_its_source_when_another_reads_an_edit(cluster, executor, own):
    assert executor.submit(own.triple, own.Box(1)).result().n == 3
    Path(own.__file__).with_name("spaced").joinpath("late.py").write_text("FACTOR = 40")
    with cluster.executor() as later:
        assert [it.submit(own.triple, own.Box(1)).result().n for it in (later, executor)] == [40, 3]


def test_a_task_draws_fresh_numbers_while_its_thread_imports(cluster, tmp_path, monkeypatch):
    waiting = "import sys\nsys.gate.wait()\nsys.gate.wait()"
    write_modules(
        tmp_path, monkeypatch, {"seeded": "import random\nrng = random.Random(1)", "waiting": waiting}
    )

    def draw():
        import seeded

        def load():
            import waiting  # noqa: F401

        sys.gate = threading.Barrier(2)
        threading.Thread(target=load).start()
        return sys.gate.wait(), seeded.rng.random(), sys.gate.wait()

    with cluster.executor() as first, cluster.executor() as second:
        assert first.submit(draw).result()[1] != second.submit(draw).result()[1]


def test_a_map_sends_a_part_of_a_methods_object_as_it_is_at_each_call(executor):
    settings = {"n": 0}
    sweep = (settings for settings["n"] in range(3))
    assert list(executor.map(functools.partial(lambda own, it: (it["n"], it is own), settings), sweep)) == [
        (n, True) for n in range(3)
    ]


ONE_MODULE = """
import random
MISSING, CONFIG, RNG = object(), {"model": {"n": 1}}, random.Random(1)
MODEL = CONFIG["model"]
def read(limit=MISSING): return limit is MISSING and MODEL["n"]
class Reader:
    def __call__(self, limit=MISSING): return limit is MISSING and MODEL["n"]
def run(reader, n, model, limit=MISSING):
    CONFIG["model"]["n"] = n
    return limit is MISSING and model is MODEL and reader()
READERS = read, Reader(), lambda: MISSING and MODEL["n"]
def draw(): return RNG.random()
DRAWERS = draw, lambda: RNG.random()
"""


@pytest.mark.parametrize("padding", [0, 100_000])
def test_the_code_among_the_arguments_shares_its_modules_objects_with_the_function(executor, padding):
    scope = notebook(ONE_MODULE)
    scope["MODEL"]["padding"] = "x" * padding
    assert list(executor.map(scope["run"], scope["READERS"], [5, 6, 7], [scope["MODEL"]] * 3)) == [5, 6, 7]
    assert len(set(executor.map(lambda it: it(), scope["DRAWERS"] * 3))) == 6
    data = [padding]
    assert executor.submit(lambda it, get: it is get(), data, lambda: data).result()


def test_a_map_under_a_progress_bar_sends_each_argument_as_it_is(executor):
    class Bar:
        def __len__(self):
            return 3

        def __iter__(self):
            return (settings for settings["n"] in range(3))

    settings = {"n": 9}
    assert list(executor.map(functools.partial(lambda _, it: it["n"], settings), Bar())) == [0, 1, 2]


def test_an_import_leaves_a_generator_alone_that_the_function_has_made(executor, tmp_path, monkeypatch):
    write_modules(tmp_path, monkeypatch, {"holder": "rng = None", "taker": "from holder import rng"})

    def draw():
        import holder

        holder.rng = numpy.random.default_rng(7)
        import taker

        return taker.rng.random()

    assert executor.submit(draw).result() == numpy.random.default_rng(7).random()


@pytest.mark.parametrize("meanwhile", ["draws", "seeds", "has a thread"])
def test_a_function_does_not_change_what_a_later_import_draws(executor, tmp_path, monkeypatch, meanwhile):
    both = "import numpy, random\nBOTH = random, numpy.random\n"
    sources = {
        "sows": both + "for it in BOTH: it.seed(1)",
        "reaps": both + "DRAWN = [it.random() for it in BOTH]",
    }
    write_modules(tmp_path, monkeypatch, sources)

    def load():
        import sows

        if meanwhile == "has a thread":
            threading.Thread(target=threading.Event().wait, daemon=True).start()
        for it in sows.BOTH:
            it.seed(7) if meanwhile == "seeds" else [it.random() for _ in range(100_000)]
        import reaps

        return reaps.DRAWN

    kinds = random.Random, numpy.random.RandomState
    assert executor.submit(load).result() == [kind(1).random() for kind in kinds]


@pytest.mark.parametrize("has_thread", [False, True])
@pytest.mark.parametrize("module", ["random", "numpy.random"])
def test_a_saved_state_repeats_what_was_drawn_after_an_import(
    executor, tmp_path, monkeypatch, module, has_thread
):
    write_modules(tmp_path, monkeypatch, {"idle": ""})

    def compare():
        shared, done = importlib.import_module(module), threading.Event()
        if has_thread:
            threading.Thread(target=done.wait).start()
        shared.random()
        state = shared.getstate() if module == "random" else shared.get_state()
        import idle  # noqa: F401

        done.set()
        first = shared.random()
        (shared.setstate if module == "random" else shared.set_state)(state)
        return first, shared.random()

    first, second = executor.submit(compare).result()
    assert first == second


CALLBACKS = """
import functools
class Model:
    weight = 0
    def loss(self): return self.weight
MISSING, model = object(), Model()
models = [model]
def train(model, report, weight):
    model.weight = weight
    return report()
def loss(it): return it.loss()
def bound(it): return functools.wraps(loss)(lambda: loss(it))
REPORTS = (
    lambda: model.loss(),
    lambda: loss(model),
    lambda: models[0] is model and model.loss(),
    lambda it=model, limit=MISSING: limit is MISSING and it.loss(),
    bound(model),
)
"""


@pytest.mark.parametrize("padding", [0, 100_000])
def test_a_callback_sees_the_global_that_is_its_calls_argument(executor, padding):
    scope, weights = notebook(CALLBACKS), [1, 2, 3, 4, 5]
    scope["model"].padding = "x" * padding
    assert list(executor.map(scope["train"], [scope["model"]] * 5, scope["REPORTS"], weights)) == weights


DEFAULTS = """
import functools
MISSING = object()
def lacks(limit=MISSING): return limit is MISSING
def wrapped(it): return functools.wraps(it)(lambda *, limit=MISSING: limit is MISSING and it())
CALLS = (
    (lambda it: MISSING and it(), lambda limit=MISSING: limit is MISSING),
    (lambda it: MISSING and it(), wrapped(lacks)),
    (lambda _, it: it(), MISSING, lambda: lacks(MISSING) and lacks()),
)
"""


def test_a_callbacks_default_is_still_its_global(executor):
    assert [executor.submit(*call).result() for call in notebook(DEFAULTS)["CALLS"]] == [True] * 3


def test_a_seeded_closure_in_a_result_gives_its_takers_the_same_numbers_in_each_run(cluster):
    def make():
        generator = random.Random(7)
        return lambda: generator.random()

    def run():
        with cluster.executor() as executor:
            draw = executor.submit(make)
            return [it.result() for it in [executor.submit(lambda it: it(), draw) for _ in range(4)]]

    first = run()
    assert len({*first}) == 4 and run() == first


def test_a_functions_tool_finds_the_task_and_the_attempt_as_a_program_does(lone):
    def ask():
        return os.getpid(), subprocess.getoutput("echo $TABLESTACK_TASK $TABLESTACK_ATTEMPT")

    with lone.executor() as executor:
        pids, lines = zip(*[executor.options(id=id).submit(ask).result() for id in "ab"])
    assert lines == ("a 1", "b 1") and pids[0] == pids[1]
