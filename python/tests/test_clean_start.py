"""Each attempt of a function starts as a program's does, with its own random numbers."""

import concurrent.futures
import functools
import multiprocessing
import operator
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy
import pytest
from helpers import is_alive, notebook, until

import tablestack
from tablestack import current_task


@pytest.fixture
def executor(lone):
    with lone.executor() as executor:
        yield executor


DRAWS = [
    "from random import random\ndef draw(_): return random()",
    "from numpy.random import normal\ndef draw(_): return normal()",
    "import random\nrng = random.Random(1)\ndef draw(_): return rng.random()",
    "import numpy\nrng = numpy.random.default_rng()\ndef draw(_): return rng.random()",
    "import numpy\nrng = numpy.random.default_rng(1)\ndef draw(_): return rng.spawn(1)[0].random()",
    "import numpy\nrng = numpy.random.RandomState(1)\nrng.normal()\ndef draw(_): return rng.normal()",
    "import numpy\ndef draw(_, normal=numpy.random.default_rng().normal): return normal()",
    "import random\nclass Model: rng = random.Random()\ndef draw(_): return Model.rng.random()",
    "import random\ndef draw(_): return random.random(), random.seed(1)",
    "import numpy\ndef draw(_): return numpy.random.random(), numpy.random.seed(1)",
]


@pytest.mark.parametrize("source", DRAWS)
def test_no_two_tasks_draw_the_same_numbers(lone, source):
    def spawn_and_draw():
        return [current_task().spawn(draw, 0) for _ in range(2)], draw(0)

    draw, drawn = notebook(source)["draw"], []
    for _ in range(2):
        with lone.executor() as executor:
            drawn += executor.map(draw, [0] * 5)
            drawn += [executor.submit(draw, 0).result() for _ in range(2)]
            drawn += executor.map(lambda function: function(0), [draw] * 2)
            for children, own in [executor.submit(spawn_and_draw).result() for _ in range(2)]:
                drawn += [own, *(executor.future(child).result() for child in children)]
    assert len(set(drawn)) == len(drawn) == 30


TRIALS = """
import numpy, random
random.seed(1), numpy.random.seed(1)
class Dice(random.Random): pass
class Model: rng = numpy.random.default_rng(1)
plain, legacy, dice, bound = random.Random(1), numpy.random.RandomState(1), Dice(1), random.Random(1).random
root = numpy.random.SeedSequence(1)
nested = {"chains": [numpy.random.default_rng(1)]}
def draw(default=random.Random(1)):
    generators = random, numpy.random, Model.rng, plain, legacy, dice, nested["chains"][0], default
    generators += (numpy.random.default_rng(root.spawn(1)[0]),)
    return [bound(), *(it.random() for it in generators)]
"""


@pytest.fixture
def job_with_trials(tmp_path, monkeypatch):
    (tmp_path / "trials.py").write_text(TRIALS)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with (
        tablestack.LocalCluster(stores=1, interpreters=1, partitions=1) as cluster,
        cluster.executor() as job,
    ):
        yield job


def test_interpreters_do_not_repeat_the_numbers_of_a_generator_that_a_module_seeds(job_with_trials):
    def import_and_draw():
        import trials

        os.environ["ENDS"] = "the interpreter"
        return trials.draw()

    drawn = [job_with_trials.submit(import_and_draw).result() for _ in range(2)]
    # Tasks of different slots get different interpreters.
    for slots in (1, 2, 1, 2):
        drawn.append(job_with_trials.options(slots=slots).submit(__import__("trials").draw).result())
    assert [len(set(numbers)) for numbers in zip(*drawn)] == [6] * 10


def test_a_global_seed_sequence_spawns_other_children_in_each_task(executor):
    source = """
from numpy.random import SeedSequence, default_rng
root = SeedSequence(7)
seeds = root.spawn(6)
def draw(i, passed):
    return [default_rng(it).random() for it in (root.spawn(1)[0], seeds[i], root, passed.spawn(1)[0])]
"""

    def run(map):
        passed = [numpy.random.SeedSequence(1) for _ in range(6)]
        return list(zip(*map(notebook(source)["draw"], range(6), passed)))

    first, second, local = run(executor.map), run(executor.map), run(map)
    assert first == second and first[1:] == local[1:]
    assert len(set(first[0])) == 6 and first[0][0] == local[0][0]


def test_a_seed_in_a_function_outlasts_its_imports(executor):
    def draw():
        import numpy.random

        random.seed(7), numpy.random.seed(7)
        __import__("wave")
        return random.random(), numpy.random.random()

    assert executor.submit(draw).result() == draw()


def test_the_calls_of_one_objects_method_draw_different_numbers(executor):
    class Model:
        def __init__(self):
            self.rng = numpy.random.default_rng(7)

        def trial(self, _):
            return self.rng.random()

    first, second = (list(executor.map(Model().trial, range(5))) for _ in range(2))
    assert first == second and len(set(first)) == 5 and first[0] == Model().trial(0)


def test_a_seeded_global_generator_gives_the_same_results_in_every_run(executor):
    source = "import numpy\nrng = numpy.random.default_rng(7)\ndef draw(_): return rng.random()"
    first, second = (list(executor.map(notebook(source)["draw"], range(5))) for _ in range(2))
    assert first == second and len(set(first)) == 5 and first[0] == notebook(source)["draw"](0)


@pytest.mark.parametrize("make", [random.Random, numpy.random.default_rng, numpy.random.RandomState])
def test_a_generator_that_is_passed_is_copied_as_in_a_process_pool(executor, make):
    rng, draw = make(7), operator.methodcaller("random")
    calls = [(draw, rng), (functools.partial(draw, rng),)] * 2
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        expected = [pool.submit(*call).result() for call in calls]
    assert [executor.submit(*call).result() for call in calls] == expected


def test_interpreters_hash_alike_and_have_as_many_threads_as_slots(executor):
    def look():
        return os.getpid(), hash("gene"), os.environ["OMP_NUM_THREADS"]

    seen = [executor.options(slots=slots).submit(look).result() for slots in (1, 3, 1)]
    processes, hashes, threads = zip(*seen)
    assert (len(set(processes)), len(set(hashes)), threads) == (2, 1, ("1", "3", "1"))


@pytest.mark.parametrize(
    "change, stays_warm",
    [
        (lambda: os.makedirs("left/behind"), True),
        (lambda: os.chdir("/"), True),
        (lambda: os.umask(0o777), True),
        (lambda: os.chmod(".", 0o500), False),
        (tempfile.mkstemp, False),
        (lambda: setattr(tempfile, "tempdir", "/"), False),
        (lambda: os.environ.update(SAMPLE="s1"), False),
        (lambda: os.environ.pop("PATH"), False),
        (lambda: os.putenv("SAMPLE", "s1"), False),
    ],
)
def test_a_task_and_a_retry_find_nothing_of_an_earlier_attempt(executor, change, stays_warm):
    def look_and_change(failures):
        variables = subprocess.check_output(["/bin/sh", "-c", "umask; echo $SAMPLE $PATH"])
        seen = os.listdir(), os.listdir(tempfile.gettempdir()), os.stat(".").st_mode, variables
        change()
        assert current_task().attempt > failures
        return seen, os.getpid()

    first, second = (executor.options(retries=1).submit(look_and_change, n).result() for n in (0, 1))
    assert first[0][:2] == ([], []) and second[0] == first[0]
    assert (first[1] == second[1]) == stays_warm


def test_a_variable_that_a_module_sets_on_import_lasts_as_the_module_does(executor, tmp_path):
    def look():
        sys.path.append(str(tmp_path))
        __import__("settings")
        return os.getpid(), os.environ["REFERENCE"]

    (tmp_path / "settings.py").write_text("import os\nos.environ['REFERENCE'] = 'hg38'")
    assert executor.submit(look).result() == executor.submit(look).result()


@pytest.mark.parametrize("start", [os.system, functools.partial(subprocess.Popen, shell=True)])
def test_a_function_is_done_when_its_last_process_has_ended(executor, tmp_path, start):
    def launch():
        wait = f"while kill -0 {os.getpid()} 2>/dev/null; do sleep 0.05; done"
        start(f"({wait}; echo late; echo whole > {tmp_path}/out) &")
        return 7

    assert (future := executor.submit(launch)).result() == 7
    assert (tmp_path / "out").read_text() == "whole\n" and executor.log(future).stdout == b"late\n"


def test_a_process_that_never_ends_fails_its_function_and_is_named(cluster):
    with cluster.executor() as executor, pytest.raises(tablestack.TaskFailed, match="sleep"):
        executor.submit(os.system, "sleep 1000 &").result()


def test_a_process_that_crashes_after_its_function_has_returned_fails_it(executor):
    late_crash = "(while kill -0 $PPID; do sleep 0.05; done; ulimit -c 0; exec sh -c 'kill -SEGV $$') &"
    with pytest.raises(tablestack.TaskFailed, match="left a process that was killed by signal 11"):
        executor.submit(os.system, late_crash).result()


def test_an_orphan_that_crashes_during_a_function_fails_that_one_and_not_the_next(executor):
    def outlive_a_crash():
        crash = (
            "(while kill -0 $$; do sleep 0.1; done; ulimit -c 0; exec sh -c 'kill -SEGV $$') >&2 & echo $!"
        )
        orphan = int(subprocess.check_output(crash, shell=True))
        while os.path.exists(f"/proc/{orphan}"):
            os.sched_yield()

    with pytest.raises(tablestack.TaskFailed, match="left a process that was killed by signal 11"):
        executor.submit(outlive_a_crash).result()
    assert executor.submit(os.system, "sleep 0.1 &").result() == 0


def test_leftovers_are_killed_on_request(executor):
    def spawn():
        return current_task().run(daemon, leftovers="kill")

    daemon, killing = ["sh", "-c", "sleep 1000 & echo $!"], executor.options(leftovers="kill")
    futures = [
        killing.submit(subprocess.call, daemon),
        killing.run(daemon),
        executor.run(daemon, leftovers="kill"),
    ]
    for future in [*futures, executor.future(executor.submit(spawn).result())]:
        future.result()
        assert not is_alive(int(executor.log(future).stdout))
    with pytest.raises(ValueError, match="leftovers"):
        executor.options(leftovers="keep")


def test_a_tasks_files_go_with_it(executor):
    def litter():
        Path("kept").touch()
        return os.path.abspath("kept"), tempfile.mkstemp()[1]

    paths = executor.submit(litter).result()
    until(lambda: not any(map(os.path.exists, paths)))


def test_a_function_sees_a_mount_that_is_newer_than_its_interpreter(lone, executor, tmp_path):
    (worker,) = [node["pid"] for node in lone.nodes() if node["role"] == "worker"]
    if os.readlink(f"/proc/{worker}/ns/mnt") == os.readlink("/proc/self/ns/mnt"):
        pytest.skip("needs root")
    assert not executor.submit(os.path.ismount, tmp_path).result()
    subprocess.run(["nsenter", "-m", "-t", str(worker), "mount", "-t", "tmpfs", "new", tmp_path], check=True)
    assert executor.submit(os.path.ismount, tmp_path).result()


def test_interpreters_agree_on_the_hash_of_none(cluster):
    def look():
        import gc

        tables = [it for it in gc.get_objects() if type(it) in (dict, set, frozenset)]
        lost = [it for it in tables if any(key is None for key in it) and None not in it]
        return os.getpid(), (hash(None), hash(("chr1", None)), hash(frozenset([1, None])), len(lost))

    seen = {}
    for _ in range(3):
        with cluster.executor() as executor:
            seen.update([executor.submit(look).result()])
    assert len(seen) == 3 and len(set(seen.values())) == 1 and seen.popitem()[1][-1] == 0


@pytest.mark.parametrize("kind", ["dict.fromkeys", "set", "frozenset", "collections.OrderedDict.fromkeys"])
def test_what_was_filed_under_none_before_an_interpreter_began_is_found(kind):
    source = f"""
import collections, gc, tablestack.hashes
keys = None, (1, (None,))
table = ({{"inner": {kind}(keys)}},)
gc.collect()
tablestack.hashes.settle_hash_of_none()
assert all(key in table[0]["inner"] for key in keys) and len(list(table[0]["inner"])) == 2
"""
    subprocess.run([sys.executable, "-c", source], check=True)
