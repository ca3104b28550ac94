"""Functions that are submitted one by one: alone, in graphs, and passing arrays. Each result is checked."""

from __future__ import annotations

import argparse
import collections
import contextlib
import functools
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

import common
import harness
import numpy
import psutil

Figures = dict[str, Any]


@dataclass
class System:
    submit: Callable[..., Any]
    gather: Callable[[list[Any]], list[Any]]


@contextlib.contextmanager
def on_tablestack(folder: str) -> Iterator[System]:
    import tablestack

    with (
        tablestack.LocalCluster(folder, program=common.TABLESTACK) as cluster,
        cluster.executor() as executor,
    ):
        yield System(executor.submit, lambda futures: [it.result() for it in futures])


@contextlib.contextmanager
def on_ray(folder: str) -> Iterator[System]:
    import ray_tasks  # isort: skip  It sets Ray's environment.
    import ray

    ray_tasks.start_ray(folder, len(os.sched_getaffinity(0)), object_store_memory=3 << 30)
    remote = functools.cache(ray.remote(enable_task_events=False))
    yield System(lambda function, *args: remote(function).remote(*args), ray.get)
    ray.shutdown()


@contextlib.contextmanager
def on_dask(folder: str) -> Iterator[System]:
    import dask_tasks
    from distributed import Client

    dask_tasks.start_scheduler()
    for _ in range(workers := max(len(os.sched_getaffinity(0)) - 2, 1)):
        dask_tasks.start_worker(folder, 1)
    with Client(dask_tasks.ADDRESS, direct_to_workers=True) as client:
        client.wait_for_workers(workers, timeout=60)
        yield System(functools.partial(client.submit, pure=False), client.gather)


def nap() -> None:
    time.sleep(0.05)


def same(number: int) -> int:
    return number


def add(left: int, right: int) -> int:
    return (left + right) % 1_000_003


def make(first: int, size: int) -> Any:
    return numpy.arange(first, first + size // 8)


def total(array: Any) -> int:
    return int(numpy.sum(array))


def pick(array: Any, position: int) -> int:
    return int(array[position])


def empty(system: System, count: int) -> Figures:
    began = time.monotonic()
    futures = [system.submit(same, number) for number in range(count)]
    figures = {"submitted_per_s": round(count / (time.monotonic() - began))}
    assert system.gather(futures) == list(range(count))
    return figures


def one_by_one(system: System, count: int) -> None:
    for number in range(count):
        assert system.gather([system.submit(same, number)]) == [number]


def layers(width: int, system: System, count: int) -> None:
    futures = expected = list(range(1, width + 1))
    for _ in range(count // width):
        futures = [system.submit(add, futures[at - 1], futures[at]) for at in range(width)]
        expected = [add(expected[at - 1], expected[at]) for at in range(width)]
    assert system.gather(futures) == expected


def passed_on(size: int, system: System, count: int) -> None:
    arrays = [system.submit(make, first, size) for first in range(count)]
    totals, length = [system.submit(total, array) for array in arrays], size // 8
    assert system.gather(totals) == [first * length + length * (length - 1) // 2 for first in range(count)]


def shared(system: System, count: int) -> None:
    array = system.submit(make, 0, 10**8)
    assert system.gather([system.submit(pick, array, at) for at in range(count)]) == list(range(count))


SYSTEMS = {"tablestack": on_tablestack, "ray": on_ray, "dask": on_dask}
# Each with its count of calls or arrays, and whether `--tasks` scales that.
SHAPES: dict[str, tuple[Callable[[System, int], Figures | None], int, bool]] = {
    "one_by_one": (one_by_one, 200, False),
    "chain": (functools.partial(layers, 1), 300, False),
    "empty": (empty, 40_000, True),
    "graph": (functools.partial(layers, 200), 20_000, True),
    "shared_100MB": (shared, 100, False),
    "1MB": (functools.partial(passed_on, 10**6), 300, False),
    "100MB": (functools.partial(passed_on, 10**8), 8, False),
}


def cpu_by_role() -> collections.Counter[str]:
    """In microseconds. Only Tablestack's processes are told apart."""
    me = psutil.Process()
    used = collections.Counter({"client": round(sum(me.cpu_times()[:2]) * 1e6)})
    for process in me.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            roles = {"store", "worker", "tablestack.interpreter"}.intersection(process.cmdline())
            used[min(roles, default="other").rpartition(".")[2]] += round(sum(process.cpu_times()[:4]) * 1e6)
    return used


def measure(system: System, shape: str, tasks: int) -> Figures:
    run, count, scales = SHAPES[shape]
    count = max(count * tasks // SHAPES["empty"][1] // 200, 1) * 200 if scales else count
    before, began = cpu_by_role(), time.monotonic()
    figures = run(system, count) or {}
    rate = round(count / (time.monotonic() - began), 1)
    cpu = {role: used // count for role, used in (cpu_by_role() - before).items()}
    return {"per_s": rate, **figures, "cpu_us": cpu}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", choices=SYSTEMS, required=True)
    parser.add_argument("--tasks", type=int, default=40_000, help="how many empty calls; the graph has half")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument(
        "--client-cores", type=int, nargs="+", help="where this program moves after the start"
    )
    args = parser.parse_args()
    with harness.sandbox() as folder, SYSTEMS[args.system](folder) as system:
        # Every interpreter starts, and imports numpy.
        system.gather([system.submit(nap) for _ in range(64)])
        passed_on(80, system, 500)
        for thread in psutil.Process().threads() if args.client_cores else []:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, args.client_cores)
        figures = {shape: measure(system, shape, args.tasks) for shape in args.shapes}
    common.report(figures)


if __name__ == "__main__":
    main()
