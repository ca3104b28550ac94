"""Each call must see its function's data as it was when it was submitted, as under ProcessPoolExecutor, and not as an
earlier task, of any job, has left it. CONTROL=1 uses a ProcessPoolExecutor."""

import concurrent.futures
import functools
import multiprocessing

import tablestack
from common import CONTROL, conclude


class Settings:
    scale = 1


def scaled(number):  # It changes nothing.
    return number * Settings.scale


def total(number, extra):
    extra.append(number)
    return sum(extra)


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        pool = lambda: concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
        make, sweep, sums = pool if CONTROL else cluster.executor, [], []
        for Settings.scale in [1, 2, 3, 1, 2, 3]:
            with make() as executor:
                sweep.append(executor.submit(scaled, 10).result(60))
        for _ in range(2):
            with make() as executor:
                sums += executor.map(functools.partial(total, extra=[100]), [1, 1, 1])
        return (sweep, sums) != ([10, 20, 30] * 2, [101] * 6), (
            f"scales 1, 2, 3, 1, 2, 3 gave {sweep}; six equal calls, in two jobs, gave {sums}"
        )


if __name__ == "__main__":
    conclude(*main())
