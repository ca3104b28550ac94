"""Appends to a log while its reader is preempted, and exits with 1 if that reader gets NUL bytes."""

import mmap
import os
import random
import signal
import sys
import time
from typing import NoReturn

APPENDED, PADDED, IS_READING = 0, 1, 2
LINE = b"x" * 7 + b"\n"


def read(path: str, flags: mmap.mmap) -> NoReturn:
    """Reads the last line and all that follows it. `O_RDWR` makes sure that it gets Linux's pages."""
    log, (drain, pipe), offset = os.open(path, os.O_RDWR), os.pipe(), 0
    while True:
        got = os.read(drain, count) if (count := os.splice(log, pipe, 4096, offset_src=offset)) else b""
        flags[PADDED] |= 0 in got
        flags[IS_READING] = 1
        offset += max(len(got) - len(LINE), 0)


def append(path: str, flags: mmap.mmap, orders: int) -> NoReturn:
    log = os.open(path, os.O_WRONLY | os.O_APPEND)
    while os.read(orders, 1):
        os.write(log, LINE)
        flags[APPENDED] = 1
    os._exit(0)


def main(path: str, rounds: int) -> int:
    with open(path, "wb") as log:
        log.write(LINE)
    flags, (orders, order), cores = mmap.mmap(-1, 3), os.pipe(), sorted(os.sched_getaffinity(0))
    if not (appender := os.fork()):
        os.sched_setaffinity(0, cores[:-1])
        append(path, flags, orders)
    os.sched_setaffinity(0, cores[-1:])
    if not (reader := os.fork()):
        read(path, flags)
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        held = 0
        for done in range(rounds):
            # The reader first has the last append saved.
            for _ in range(2):
                flags[IS_READING] = 0
                while not flags[IS_READING]:
                    time.sleep(random.uniform(0.005, 0.01))
            if flags[PADDED]:
                print(f"the reader got NUL bytes after {done} appends")
                return 1
            flags[APPENDED], deadline = 0, time.monotonic() + 0.1
            os.write(order, b".")
            # The append waits for a reader that was preempted with a page locked.
            while not flags[APPENDED] and time.monotonic() < deadline:
                pass
            held += flags[APPENDED]
        print(f"the reader got no NUL bytes in {rounds} appends, and was held throughout {held} of them")
        return 0
    except PermissionError:
        print("set-up failed: no real-time priority")
        return 2
    finally:
        for child in (reader, appender):
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)


sys.exit(main(sys.argv[1], int(sys.argv[2])))
