"""A second task of an id is a repeat if it is the same call, and otherwise an error."""

import os
import subprocess
import sys
from collections import Counter, OrderedDict, defaultdict
from functools import partial
from types import SimpleNamespace

import pytest

import tablestack


def test_a_program_cannot_give_one_id_to_two_tasks(executor):
    def adder(step):
        return lambda number: number + step

    once, program = executor.options(id="once"), executor.options(id="program")
    first = once.submit(adder(1), 1)
    program.run(["true"])
    for function, argument in [(adder(1), 2), (adder(2), 1), (lambda number: number * 2, 1), (abs, 1)]:
        with pytest.raises(ValueError, match='different task with the id "once"'):
            once.submit(function, argument)
    with pytest.raises(ValueError, match="different task"):
        program.run(["false"])
    assert once.submit(adder(1), 1).result() == first.result() == 2
    assert program.run(["true"]).result() is None
    report = executor.wait()
    assert (report.state, report.tasks) == ("done", 2)


RESUBMITS = """
import dataclasses, sys, tablestack

@dataclasses.dataclass
class Sample:
    tags: set

def count(sample, loop, more):
    return len(sample.tags) + more

loop = []
loop.append(loop)
with tablestack.Client() as client:
    job = client.attach(sys.argv[1])
    more = job.submit(abs, 1)
    print(job.options(id="count").submit(count, Sample(set(sys.argv[2])), loop, more).result())
"""


def test_another_program_may_repeat_a_task_but_gets_no_result_of_a_different_one(cluster, name):
    def resubmit(tags, seed):
        command = [sys.executable, "-c", RESUBMITS, name, tags]
        return subprocess.run(
            command, env={**os.environ, "PYTHONHASHSEED": seed}, capture_output=True, text=True
        )

    job = cluster.executor(name)
    assert [resubmit("abcdef", seed).stdout for seed in "123"] == ["7\n"] * 3
    assert job.report().failed == 0
    other = resubmit("abc", "1")
    assert other.stdout == "" and 'different task with the id "count"' in other.stderr
    assert (job.wait().state, job.future("count").result()) == ("failed", 7)


@pytest.mark.parametrize(("numbers", "state", "failed"), [((1, 1), "done", 0), ((1, 2), "failed", 1)])
def test_two_functions_may_spawn_one_task_but_not_two_under_one_id(cluster, name, numbers, state, failed):
    def parent(number):
        tablestack.current_task().options(id="child").spawn(lambda: number)

    job = cluster.executor(name)
    for number in numbers:
        job.submit(parent, number)
    report = job.wait()
    assert (report.state, report.failed, report.done) == (state, failed, 3)
    if failed:
        errors = cluster.query(f"select error from tasks where job = '{name}' and state = 'failed'")
        assert 'different task with the id "child"' in errors["error"][0].as_py()
        job.retry()
        assert job.wait().state == "failed"


def assert_told_apart(executor, first, equal, *others):
    once = executor.options(id="once")
    assert once.submit(bool, first).result() and once.submit(bool, equal).result()
    for other in others:
        with pytest.raises(ValueError, match="different task"):
            once.submit(bool, other)
    report = executor.wait()
    assert (report.state, report.tasks) == ("done", 1)


@pytest.mark.parametrize("is_cyclic", [False, True])
def test_a_graph_with_shared_nodes_is_identified(executor, is_cyclic):
    def bubbles(end):
        node = last = {"base": end, "next": []}
        for _ in range(40):
            node = {"base": "N", "next": [{"base": base, "next": [node]} for base in "AC"]}
        if is_cyclic:
            last["next"].append(node)
        return node

    assert_told_apart(executor, bubbles("G"), bubbles("G"), bubbles("T"))


def test_it_does_not_matter_which_equal_objects_are_one(executor):
    assert_told_apart(executor, [["a" * 999]] * 2, [["a" * size] for size in (999, 999)], [["b" * 999]] * 2)


@pytest.mark.parametrize("kind", [dict, Counter, partial(defaultdict, int), lambda it: SimpleNamespace(**it)])
def test_the_order_of_a_dict_does_not_matter(executor, kind):
    dicts = {"a": 1, "b": 2}, {"b": 2, "a": 1}, {"a": 2, "b": 1}, {"a": 1}
    assert_told_apart(executor, *map(kind, dicts))


def test_the_order_of_an_ordered_dict_matters(executor):
    assert_told_apart(executor, OrderedDict(a=1, b=2), OrderedDict(a=1, b=2), OrderedDict(b=2, a=1))


def test_the_order_of_a_dict_does_not_matter_in_a_cycle(executor):
    def graph(*edges):
        nodes = {name: {"name": name} for name, _ in edges}
        for name, target in edges:
            nodes[name]["next"] = nodes[target]
        return nodes

    assert_told_apart(executor, graph("ab", "bc", "ca"), graph("ca", "bc", "ab"), graph("ac", "ba", "cb"))


def test_a_call_with_another_future_is_different(executor):
    one, two = executor.submit(abs, 1), executor.submit(abs, 2)
    once = executor.options(id="once")
    assert once.submit(str, one).result() == "1"
    with pytest.raises(ValueError, match="different task"):
        once.submit(str, two)
    assert once.submit(str, one).result() == "1"


def test_a_call_with_another_global_is_different(executor):
    scope = {"__name__": "__main__", "number": 1, "real": 1}
    function, once = eval("lambda: [number.real for _ in 'a']", scope), executor.options(id="once")
    assert once.submit(function).result() == [1]
    scope["real"] = 2
    assert once.submit(function).result() == [1]
    scope["number"] = 2
    with pytest.raises(ValueError, match="different task"):
        once.submit(function)


@pytest.mark.parametrize(("numbers", "state"), [((1, 1), "done"), ((1, 2), "failed")])
def test_a_call_with_another_future_is_different_in_another_function(cluster, name, numbers, state):
    def parent(number):
        task = tablestack.current_task()
        task.options(id="child").spawn(str, task.spawn(sum, [task.spawn(abs, number)]))

    job = cluster.executor(name)
    for length, number in enumerate(numbers, 1):
        job.options(id="p" * length).submit(parent, number)
    assert job.wait().state == state


VARIES = """
import abc, collections, dataclasses, enum, logging, pathlib, random, sys, typing, tablestack

IN_FUNCTION, IN_METHOD, IN_CLASS, IN_FUTURE, IN_ITS_FUNCTION = map(int, sys.argv[2])
log, ROOT, rng = logging.getLogger("it"), pathlib.Path("/data"), random.Random(1)
Kind, Pair = enum.Enum("Kind", "A B"), collections.namedtuple("Pair", "left right")

@dataclasses.dataclass
class Sample(abc.ABC, typing.Generic[typing.AnyStr]):
    pair: Pair
    tags: list[str] = dataclasses.field(default_factory=list)
    weight = IN_CLASS

    @property
    def score(self):
        return IN_METHOD + self.weight

@dataclasses.dataclass
class Box:
    number: int

def early(box):
    return Box(box.number + IN_ITS_FUNCTION)

def total(sample, box):
    log.debug("%s %s", ROOT, rng.random())
    return IN_FUNCTION + sample.score + box.number

with tablestack.Client() as client:
    job = client.attach(sys.argv[1])
    box = job.submit(lambda it: it, job.submit(early, Box(IN_FUTURE)))
    print(job.options(id="total").submit(total, Sample(Pair(Kind.A, {"x", "y"})), box).result())
"""


def test_globals_and_futures_count_between_programs(cluster, name):
    def submit(numbers):
        return subprocess.run([sys.executable, "-c", VARIES, name, numbers], capture_output=True, text=True)

    job = cluster.executor(name)
    assert [submit("11111").stdout for _ in range(3)] == ["5\n"] * 3
    for numbers in "21111", "12111", "11211", "11121", "11112":
        assert 'different task with the id "total"' in submit(numbers).stderr, numbers
    assert (job.wait().state, job.future("total").result()) == ("failed", 5)


SLOW_TO_PICKLE = """
import sys, time, tablestack
job = tablestack.Client().attach(sys.argv[1])
class Two:
    def __reduce__(self):
        while "it" in job._resolver._pending:
            time.sleep(0.01)
        return int, (2,)
print(job.options(id="it").submit(abs, Two()).result())
"""


def test_an_ending_that_comes_while_a_call_is_pickled_is_compared_with_it(cluster, name):
    assert cluster.executor(name).options(id="it").submit(abs, 1).result() == 1
    second = subprocess.run([sys.executable, "-c", SLOW_TO_PICKLE, name], capture_output=True, text=True)
    assert second.stdout == ""
    assert 'different task with the id "it"' in second.stderr


def test_a_function_may_repeat_a_call_of_its_program(cluster, name):
    source = VARIES.replace(
        "    job = client.attach(sys.argv[1])",
        """    job = client.attach(sys.argv[1])
    rng, call = random, (total, Sample(Pair(Kind.A, {"x", "y"})), Box(1))
    job.options(id="both").submit(*call)
    job.submit(lambda: tablestack.current_task().options(id="both").spawn(*call)).result()""",
    )
    job = cluster.executor(name)
    subprocess.run([sys.executable, "-c", source, name, "11111"], check=True)
    assert job.wait().state == "done"


def submit_from_a_script(name, definitions, number=1):
    source = f"""
import dataclasses, typing, tablestack
NUMBER, job = {number}, tablestack.Client().attach({name!r})
{definitions}
print(job.options(id="it").submit(*call).result())
"""
    return subprocess.run([sys.executable, "-c", source], capture_output=True, text=True)


BOXES = """
@dataclasses.dataclass
class Box: number: int
call = abs, job.submit(lambda it: it[0].number, [Box(NUMBER) for _ in range({})])
"""
MODEL = """
import pydantic
class Model(pydantic.BaseModel):
    tags: list[str] | None = pydantic.Field(default_factory=list, max_length=3)
    {0}: int = NUMBER
call = [lambda: Model().{0}]
"""
SCRIPTS = {
    "field": MODEL.format("number"),
    "private-field": MODEL.format("_number"),
    "new": "class It(int):\n def __new__(kind): return NUMBER\ncall = [lambda: It()]",
    "random": "from random import shuffle; call = [lambda: shuffle([]) or NUMBER]",
    "numpy": "from numpy.random import rand; call = [lambda: len(rand(NUMBER))]",
    "large": BOXES.format(1000),
    "pieces": BOXES.format(10_000),
    "variable": "T = typing.TypeVar('T'); call = [lambda: typing.cast(T, NUMBER)]",
    "early-variable": "T = typing.TypeVar('T'); call = abs, job.submit(lambda: typing.cast(T, NUMBER))",
}


@pytest.mark.parametrize("case", SCRIPTS)
def test_a_script_repeats_its_call_until_it_is_changed(cluster, name, case):
    if "pydantic" in SCRIPTS[case]:
        pytest.importorskip("pydantic")
    job = cluster.executor(name)
    for _ in range(2):
        assert (same := submit_from_a_script(name, SCRIPTS[case])).stdout == "1\n", same.stderr
    assert "different task" in submit_from_a_script(name, SCRIPTS[case], 2).stderr
    assert job.wait().state == "failed"
