"""Three uses of an executor for which `concurrent.futures` promises something.

It does not judge: it prints one line of JSON, which counts the calls that were treated otherwise.

    executors.py NAME
"""

import concurrent.futures
import contextlib
import json
import os
import sys
import time
from pathlib import Path

import tablestack

CALLS = 60
# Longer than any fault and the recovery from it, so no wait is excused.
TIMEOUT = 120


class Exits:
    """Loading it ends the thread that does so, as importing a module that parses its arguments would."""

    def __reduce__(self):
        return sys.exit, (2,)


def begin_and_wait(gate, number):
    (gate / f"began-{number}").touch()
    while not (gate / "open").exists():
        time.sleep(0.02)


def begun(gate):
    return [int(path.name.split("-")[1]) for path in gate.glob("began-*")]


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.1)


def stranded_by_a_bad_result(executor):
    bad = executor.submit(Exits)
    wait_until(lambda: executor.report().done)
    stranded = concurrent.futures.wait([bad, executor.submit(int)], TIMEOUT).not_done
    executor.close()
    return len(stranded)


def cancelled_after_they_began(executor, gate):
    futures = [executor.submit(begin_and_wait, gate, number) for number in range(CALLS)]
    wait_until(lambda: begun(gate))
    executor.shutdown(wait=False, cancel_futures=True)
    wait_until(lambda: sum(not future.cancelled() for future in futures) <= len(begun(gate)))
    (gate / "open").touch()
    wait_until(lambda: all(future.done() for future in futures))
    return sum(futures[number].cancelled() for number in begun(gate))


def left_by_a_failed_map(executor, gate):
    def left():
        return max(CALLS - executor.report().skipped - len(begun(gate)), 0)

    with contextlib.suppress(concurrent.futures.TimeoutError):
        next(executor.map(begin_and_wait, [gate] * CALLS, range(CALLS), timeout=0))
    wait_until(lambda: not left())
    count = left()
    (gate / "open").touch()
    executor.close()
    return count


def new_gate(name):
    gate = Path("outside", name).absolute()
    gate.mkdir(parents=True)
    return gate


if __name__ == "__main__":
    name, client = sys.argv[1], tablestack.Client("access.toml", timeout=TIMEOUT)
    look = {
        "stranded": stranded_by_a_bad_result(client.executor(f"{name}-bad")),
        "killed": cancelled_after_they_began(client.executor(f"{name}-shut"), new_gate(f"{name}-shut")),
        "unwithdrawn": left_by_a_failed_map(client.executor(f"{name}-map"), new_gate(f"{name}-map")),
    }
    print(json.dumps(look), flush=True)
    # A thread of a broken executor must not keep this process alive.
    os._exit(0)
