"""What every contender shares: the task, isolation, CPU accounting and clean-up."""

import argparse
import asyncio
import contextlib
import ctypes
import hashlib
import os
import random
import socket
import subprocess
import sys
import tempfile
import time

import common
import psutil

HOST = "127.0.0.1"
PR_SET_CHILD_SUBREAPER = 36


def duration(index):
    """Seconds that task `index` sleeps: uniform in 20-200 ms."""
    return random.Random(index).uniform(0.02, 0.2)


def digest(index):
    return hashlib.sha256(b"%d" % index).digest()


async def async_task(index, seconds):
    await asyncio.sleep(seconds)
    return digest(index)


def no_op():
    """A function that no worker can import, like one in a notebook."""
    return lambda index: index


def task_parser(doc, slots):
    parser = argparse.ArgumentParser(description=doc)
    parser.add_argument("--tasks", type=int, required=True)
    parser.add_argument("--slots", type=int, default=slots, help="in all")
    return parser


def message_parser(doc):
    parser = argparse.ArgumentParser(description=doc)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--lanes", type=int, default=3, help="streams or mailboxes, each with one consumer")
    parser.add_argument("--window", type=int, default=4000, help="messages sent and not consumed, in a lane")
    return parser


def isolate():
    """Re-executes this script in a network namespace that has only loopback (needs root)."""
    if not os.environ.get("PEERS_ISOLATED"):
        os.environ["PEERS_ISOLATED"] = "1"
        script = 'ip link set lo up && exec "$@"'
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", script, "-", sys.executable, *sys.argv])


@contextlib.contextmanager
def sandbox():
    """Yields a data folder. At the end, kills our descendants by pid and deletes the folder."""
    isolate()
    common.clean_up_on_sigterm()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # Orphans stay our descendants.
    with tempfile.TemporaryDirectory(prefix="peer-") as folder:
        try:
            yield folder
        finally:
            kill(psutil.Process().children(recursive=True))


def kill(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    psutil.wait_procs(processes, timeout=10)


def spawn(*command, **options):
    quiet = {} if os.environ.get("VERBOSE") else {"stderr": subprocess.DEVNULL}
    return psutil.Popen([str(word) for word in command], stdout=subprocess.DEVNULL, **quiet, **options)


def wait_until(condition, seconds=120, pause=0.05):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"still waiting after {seconds} s")
        time.sleep(pause)


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def cpu_seconds(processes=None):
    """User and system time, reaped children included. By default of our whole process tree."""
    me = psutil.Process()
    total = 0.0
    for process in processes or [me, *me.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total


def measure(run, count):
    """Calls `run`, which submits `count` tasks and waits for them. Returns results and figures."""
    cpu, start = cpu_seconds(), time.monotonic()
    results = run()
    wall = time.monotonic() - start
    cpu = cpu_seconds() - cpu
    return results, {
        "tasks_per_s": round(count / wall),
        "cpu_us_per_task": round(cpu / count * 1e6),
        "cores_busy": round(cpu / wall, 1),
        "seconds": round(wall, 1),
    }


def measure_functions(run, count):
    """`run(count)` returns the results of so many calls of `no_op`. Also times calls one after another."""
    run(min(count, 2000))
    results, figures = measure(lambda: run(count), count)
    assert results == list(range(count)), "wrong or missing results"
    start = time.monotonic()
    for _ in range(100):
        run(1)
    return {**figures, "round_trip_ms": round((time.monotonic() - start) * 10, 1)}


def measure_messages(command, servers):
    """Runs a load that says "ready", waits for a line, and prints how many messages it got through."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    load = subprocess.Popen([str(word) for word in command], **pipes)
    assert load.stdout.readline() == "ready\n", "the load did not start"
    cpu, start = cpu_seconds(servers), time.monotonic()
    load.stdin.write("go\n")
    load.stdin.flush()
    count = int(load.stdout.readline())
    wall = time.monotonic() - start
    cpu = cpu_seconds(servers) - cpu
    return {
        "messages_per_s": round(count / wall),
        "server_cpu_us_per_message": round(cpu / count * 1e6, 1),
        "server_cores_busy": round(cpu / wall, 1),
        "seconds": round(wall, 1),
    }


def check(results, count):
    assert sorted(results) == sorted(map(digest, range(count))), "wrong or missing results"
