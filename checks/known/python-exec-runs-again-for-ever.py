"""A function that becomes another program (os.execvp), or closes its descriptors, and lasts over 10 s must end or fail.
With no retries and no lost worker it must not run again and again. CONTROL=1 lasts 1 s."""

import concurrent.futures
import os

import tablestack
from common import CONTROL, conclude


def launch(starts, seconds):
    with open(starts, "a") as file:
        file.write("x")
    os.execvp("sleep", ["sleep", seconds])


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        executor, starts = cluster.executor(), cluster.folder / "starts"
        future = executor.submit(launch, starts, "1" if CONTROL else "12")
        hangs = bool(concurrent.futures.wait([future], 75).not_done)
        executor.cancel()
        return (
            hangs,
            f"it was started {len(starts.read_text())} times, and {'has not ended in 75 s' if hangs else 'has ended'}",
        )


if __name__ == "__main__":
    conclude(*main())
