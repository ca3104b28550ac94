"""A user's Python program, for `test_upgrade.py`. It runs with the last release's package, and with this one's."""

import sys
from collections.abc import Callable

import numpy
import tablestack

# Their array is large enough to travel beside a pickle.
NUMBERS = 100_000
WIDTH = 12


def numbers(start: int) -> numpy.ndarray:
    return numpy.arange(start, start + NUMBERS)


def scaler(factor: int) -> Callable[[int], int]:
    return lambda number: factor * number


def save_total(array: numpy.ndarray, scale: Callable[[int], int], path: str) -> int:
    total = scale(int(array.sum()))
    tablestack.current_task().write(path, str(total))
    tablestack.current_task().send("totals", path)
    return total


def expected(part: int) -> int:
    return part * int(numbers(part).sum())


def run_graph(client: tablestack.Client, name: str) -> None:
    with client.executor() as job:
        arrays = [job.submit(numbers, part) for part in range(WIDTH)]
        scalers = [job.submit(scaler, part) for part in range(WIDTH)]
        paths = [f"/totals/{name}/{part}" for part in range(WIDTH)]
        totals = [job.submit(save_total, *it) for it in zip(arrays, scalers, paths)]
        for part in range(WIDTH):
            assert totals[part].result() == int(client.files.cat_file(paths[part])) == expected(part)
            assert (arrays[part].result() == numbers(part)).all() and scalers[part].result()(2) == 2 * part


def leave_job(client: tablestack.Client, name: str) -> None:
    """Its last task waits for a worker with the label `later`."""
    job = client.executor(name)
    array, scale = job.options(id="array").submit(numbers, 3), job.submit(scaler, 3)
    job.options(id="total", labels=["later"]).submit(save_total, array, scale, f"/totals/{name}")
    assert array.result()[0] == scale.result()(1)
    job.close()


def collect_job(client: tablestack.Client, name: str) -> None:
    job = client.attach(name)
    assert job.future("total").result() == expected(3)
    assert (job.future("array").result() == numbers(3)).all()


if __name__ == "__main__":
    with tablestack.Client() as client:
        {"graph": run_graph, "leave": leave_job, "collect": collect_job}[sys.argv[1]](client, sys.argv[2])
