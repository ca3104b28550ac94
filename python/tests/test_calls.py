"""A call is one pickle of its function and arguments."""

import concurrent.futures
import contextlib
import itertools
import multiprocessing
import os
import pickle
import random
import subprocess
import sys
import tempfile
import zlib
from pathlib import Path

import numpy
import pytest
from helpers import notebook

import tablestack
from tablestack.calls import DEFAULTS


def spawning_pool():
    return concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))


def stored_bytes(executor, monkeypatch):
    """Gives a function that tells how much the executor has stored since."""
    executor.submit(int)
    constants, store = {}, executor._caller._constant
    monkeypatch.setattr(executor._caller, "_constant", lambda it: constants.setdefault(it, store(it)))
    return lambda: sum(map(len, constants))


@pytest.mark.parametrize("mode", ["r", "a", "a+", "r+", "w+", "rb", "a+b"])
def test_an_open_file_is_refused_as_by_a_process_pool(executor, tmp_path, mode):
    (tmp_path / "log").touch()
    with open(tmp_path / "log", mode) as log, spawning_pool() as pool:
        assert type(pool.submit(bool, log).exception()) is TypeError
        scope = notebook("def note(): print('lost', file=log)")
        scope["log"] = log
        for call in (bool, log), (bool, [{"log": log}]), (scope["note"],), (log.write, "lost"):
            with pytest.raises(TypeError, match="cannot pickle"):
                executor.submit(*call)
    assert type(executor.submit(open, tmp_path / "log", mode).exception()) is TypeError


def test_a_temporary_file_is_refused_and_stays(executor):
    with tempfile.NamedTemporaryFile("w+") as file:
        with pytest.raises(TypeError, match="cannot pickle the file"):
            executor.submit(lambda it: it.read(), file)
        assert executor.wait().tasks == 0 and os.path.exists(file.name)


def test_the_standard_streams_stand_for_the_tasks_own(executor, tmp_path):
    def speak(*streams):
        for stream in streams:
            print("heard", file=stream)

    (future := executor.submit(speak, sys.__stdout__, sys.__stderr__)).result()
    assert executor.log(future) == (0, b"heard\n", b"heard\n")
    with open(tmp_path / "log", "w") as log, contextlib.redirect_stdout(log), pytest.raises(TypeError):
        executor.submit(speak, log)


SHARING = """
model = {"weight": 0}
models, MISSING = [model], object()
def train(model, report, weight):
    model["weight"] = weight
    return report()
def named(): return models[0]["weight"]
def lacks(limit): return limit is MISSING
CALLS = [
    (train, models[0], lambda: models[0]["weight"], 1),
    (train, model, named, 2),
    (lambda it, report: models and train(it, report, 3), model, lambda: model["weight"]),
    (lacks, MISSING),
]
"""


def test_what_a_function_and_its_arguments_share_stays_shared(executor):
    there = [executor.submit(*call).result() for call in notebook(SHARING)["CALLS"]]
    assert there == [function(*args) for function, *args in notebook(SHARING)["CALLS"]] == [1, 2, 3, True]


def test_a_default_in_a_futures_value_is_still_its_global(executor):
    scope = notebook(
        "MISSING = object()\n"
        "class Reader:\n"
        "    def lacks(self, limit=MISSING, *, end=MISSING): return limit is end is MISSING\n"
        "def ask(reader): return MISSING and reader.lacks()\n"
    )
    assert executor.submit(scope["ask"], executor.submit(scope["Reader"])).result()


@pytest.mark.parametrize("data", ["bytes(range(256)) * 4096", "numpy.arange(1 << 17)"])
def test_a_large_global_is_stored_once_though_a_small_one_changes(executor, monkeypatch, data):
    scope = notebook(f"import numpy\nDATA = {data}\nget = lambda: int(DATA[position])")
    stored = stored_bytes(executor, monkeypatch)
    for scope["position"] in range(10):
        futures = executor.submit(scope["get"]), executor.submit(lambda it: it(), scope["get"])
        assert [future.result() for future in futures] == [scope["position"]] * 2
    assert stored() < 1.1 * 2**20


def test_a_function_is_stored_once_whatever_its_arguments(executor, monkeypatch):
    scope = notebook(
        "TABLE = {str(n): n for n in range(80_000)}\n"
        "class Sample:\n    def __init__(self, key): self.key = key\n"
        "def look_up(sample): return TABLE[sample.key]\n"
    )
    stored = stored_bytes(executor, monkeypatch)
    assert list(executor.map(scope["look_up"], map(scope["Sample"], "0123456789"))) == list(range(10))
    assert stored() < 1.1 * 2**20


@pytest.mark.parametrize("items", [[1, 2], [("a", 1), {"b": [2]}], [numpy.ones(2), numpy.ones(3)]])
def test_a_map_pickles_its_function_once_for_data_that_the_function_does_not_hold(executor, items):
    class Counted:
        def __reduce__(self):
            times.append(1)
            return int, (10,)

    times, ten, own = [], Counted(), ["a", numpy.zeros(1)]
    assert list(executor.map(lambda it: own and (repr(it), ten), items)) == [(repr(it), 10) for it in items]
    assert times == [1]


MAPPED = """
import dataclasses
TIMES, CUTOFF = [], 0
class Counted:
    def __reduce__(self): return TIMES.append(1) or (int, (1,))
ONE = Counted()
@dataclasses.dataclass
class Sample:
    size: int
    def passes(self): return self.size >= CUTOFF
def unnamed(sample, check):
    global CUTOFF
    CUTOFF = ONE
    return sample.passes(), check(sample)
def check(sample): return sample.passes()
def named(sample, given): return (type(sample), given) == (Sample, check) and unnamed(sample, given)
"""


@pytest.mark.parametrize("function", ["named", "unnamed"])
def test_a_map_pickles_its_function_once_for_a_scripts_objects(executor, function):
    scope = notebook(MAPPED)
    found = executor.map(scope[function], map(scope["Sample"], range(3)), [scope["check"]] * 3)
    assert list(found) == [(False, False), (True, True), (True, True)] and scope["TIMES"] == [1]


def test_a_map_keeps_shared_what_only_some_calls_share(executor):
    own = [1]
    found = executor.map(lambda it: it[0] is own, [([1],), (own,), ([1],), (own,)])
    assert list(found) == [False, True, False, True]


def test_a_call_may_have_more_large_arrays_than_pieces(executor):
    arrays = [numpy.full(10_000, n) for n in range(100)]
    assert executor.submit(lambda all: [it[-1] for it in all], arrays).result() == list(range(100))


SCRIPT = """
import concurrent.futures, dataclasses, enum, functools, multiprocessing, joblib, tablestack

@functools.lru_cache(maxsize=5, typed=True)
def fibonacci(n):
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)

@functools.singledispatch
def show(item):
    return "other"

@show.register
def _(item: list):
    return [show(it) for it in item]

class Kind(enum.Enum):
    A = 1

@dataclasses.dataclass(frozen=True)
class Sample:
    size: int

    @functools.cached_property
    def double(self):
        return 2 * self.size

    @functools.cache
    def triple(self):
        return 3 * self.size

    @functools.singledispatchmethod
    def add(self, other):
        return None

    @add.register
    def _(self, other: int):
        return Sample(self.size + other)

show.register(Sample, lambda it: it.size)
MISSING = object()

def use(sample, kind, limit=MISSING):
    return sample.double, sample.triple(), sample.add(1), sample.add(""), kind is Kind.A, limit is MISSING

def cached():
    return fibonacci(30), fibonacci.cache_parameters(), fibonacci.__name__

class Base: pass
class Unnamed(Base): pass

def count_subclasses():
    return len(Base.__subclasses__())

if __name__ == "__main__":
    calls = (fibonacci, 40), (cached,), (show, [1, [Sample(2)]]), (use, Sample(2), Kind.A)
    pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with pool, tablestack.Client().executor() as executor:
        usual, ours = ([it.submit(*call).result() for call in calls] for it in (pool, executor))
        assert usual == ours == [function(*args) for function, *args in calls], (usual, ours)
        assert list(executor.map(show, [Sample(1), [Sample(2)], ()])) == [1, [2], "other"]
        with joblib.externals.loky.ProcessPoolExecutor(1) as loky:
            assert executor.submit(count_subclasses).result() == loky.submit(count_subclasses).result() == 0
"""


def test_a_scripts_decorated_functions_and_classes_work_as_in_a_process_pool(cluster, tmp_path):
    (tmp_path / "script.py").write_text(SCRIPT)
    ended = subprocess.run([sys.executable, tmp_path / "script.py"], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr[-3000:]


SETTINGS = """
CUTOFF, SEEN = 2, []
def passes(n): return n >= CUTOFF
def note(n): return SEEN.append(n) or SEEN
"""


def test_a_module_has_the_state_that_it_has_in_a_process_pool(lone, tmp_path, monkeypatch, name):
    (tmp_path / f"settings_{name}.py").write_text(SETTINGS)
    monkeypatch.syspath_prepend(tmp_path)
    settings = __import__(f"settings_{name}")
    settings.CUTOFF = 7
    with spawning_pool() as pool, lone.executor() as executor:
        for each in pool, executor:
            assert sum(each.map(settings.passes, range(10))) == 8
            assert [each.submit(settings.note, n).result() for n in range(3)] == [[0], [0, 1], [0, 1, 2]]


def test_a_map_refuses_an_unknown_keyword(executor):
    with pytest.raises(TypeError, match="scale"):
        executor.map(lambda n, scale=1: n * scale, [1], scale=10)
    for size, error in (0, ValueError), (2.0, TypeError):
        with pytest.raises(error, match="buffersize"):
            executor.map(abs, [1], buffersize=size)
    assert executor.wait().tasks == 0


@pytest.mark.parametrize("kind", [random.Random, numpy.random.default_rng, numpy.random.RandomState])
def test_a_passed_generator_is_a_copy_even_if_the_function_holds_it(executor, kind):
    own, rngs = kind(9), [kind(seed) for seed in range(3)]

    def draw(rng):
        assert rng in rngs
        return rng.random(), own.random()

    drawn = [*executor.map(draw, rngs), *(executor.submit(draw, rng=rng).result() for rng in rngs)]
    passed, brought = zip(*drawn)
    assert list(passed) == [kind(seed).random() for seed in range(3)] * 2
    assert len(set(brought)) == 6


def test_a_functions_generator_has_streams_though_the_arguments_refer_to_it(executor):
    rng = random.Random(1)
    agents = [{"rng": rng} for _ in range(4)]
    assert len(set(executor.map(lambda _: rng.random(), agents))) == 4


def test_a_map_reads_only_its_buffer_ahead(executor):
    numbers = itertools.count()
    results = executor.map(lambda n: -n, numbers, buffersize=4)
    assert repr(numbers) == "count(4)"
    assert list(itertools.islice(results, 10)) == [-n for n in range(10)]
    assert repr(numbers) == "count(14)"
    assert list(executor.map(abs, range(9), buffersize=2)) == list(range(9))


def test_a_map_with_a_buffer_never_ends_short_in_silence(cluster):
    with cluster.executor() as executor:
        whole, short = (executor.map(abs, range(count), buffersize=3) for count in (3, 4))
    assert list(whole) == [0, 1, 2]
    with pytest.raises(RuntimeError, match="takes no more tasks"):
        list(short)


@pytest.mark.parametrize("format", [13, 14])
def test_the_calls_that_a_released_format_has_stored_still_run(executor, format):
    recorded = pickle.loads(
        zlib.decompress(Path(__file__).with_name(f"format{format}_calls.bin").read_bytes())
    )
    if recorded["python"] != sys.version_info[:2]:
        pytest.skip("the recorded bytecode is of another Python")
    for constant in recorded["constants"]:
        executor._native.add_constant(*constant)
    for id, call, after in recorded["tasks"]:
        executor._native.add(id, (call, []), after, DEFAULTS.needs)
    assert {id: executor.future(id).result() for id in recorded["results"]} == recorded["results"]
    error = tablestack.unpickling.load_value(recorded["exception"])
    assert (type(error).__name__, error.args, error.sample) == ("Rejected", ("s1 is rejected",), "s1")
    if format > 13:
        array, increment = tablestack.unpickling.load_value(recorded["value"])
        assert list(array) == list(range(10_000)) and increment(1) == 2
