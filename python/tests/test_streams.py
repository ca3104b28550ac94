"""No two tasks draw the same random numbers, unless a generator was passed as data."""

import pytest
from helpers import notebook

SCRIPT = """
import random, numpy
rng = {}
def draw():
    return rng.random()
class Model:
    def draw(self):
        return rng.random()
def make_sampler():
    return lambda: rng.random()
"""


@pytest.fixture(params=["numpy.random.default_rng(42)", "random.Random(42)"])
def script(request):
    """Each call is a new run of the script."""
    return lambda: notebook(SCRIPT.format(request.param))


def draws(job, function, count):
    return [job.options(id=str(n)).submit(function).result() for n in range(count)]


def test_a_resumed_script_draws_what_an_undisturbed_one_does(cluster, name, script):
    draws(cluster.executor(name, resume=True), script()["draw"], 5)
    with cluster.executor(name, resume=True) as job:
        resumed = draws(job, script()["draw"], 10)
    job.remove()
    with cluster.executor(name, resume=True) as job:
        assert draws(job, script()["draw"], 10) == resumed
    assert len(set(resumed)) == 10


def test_jobs_of_one_script_draw_different_numbers_under_equal_names_and_ids(cluster, name, script):
    draw, drawn = script()["draw"], []
    for job_name in name, name, f"{name}-2":
        with cluster.executor(job_name) as job:
            drawn += [*draws(job, draw, 3), job.submit(draw).result()]
        job.remove()
    assert len(set(drawn)) == 12


@pytest.mark.parametrize("padding", [0, 1_000_000])
def test_the_takers_of_a_result_draw_different_numbers_from_its_code(executor, script, padding):
    scope, numpy = script(), pytest.importorskip("numpy")
    model = executor.submit(lambda make: (make(), numpy.ones(padding)), scope["Model"])
    sampler = executor.submit(scope["make_sampler"])
    futures = [executor.submit(lambda it: it[0].draw(), model) for _ in range(5)]
    futures += [executor.submit(lambda it: it(), sampler) for _ in range(5)]
    assert len({future.result() for future in futures}) == 10


def test_a_returned_function_does_not_repeat_the_scripts_numbers(executor, script):
    scope = script()
    sampler = executor.submit(scope["make_sampler"]).result()
    assert len({executor.submit(it).result() for it in [sampler, scope["draw"]] * 3}) == 6


def test_a_generator_in_the_data_of_a_result_is_a_copy(executor, script):
    generator = executor.submit(lambda it: {"rng": it}, script()["rng"])
    drawn = {executor.submit(lambda it: it["rng"].random(), generator).result() for _ in range(3)}
    assert drawn == {script()["draw"]()}
