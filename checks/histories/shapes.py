"""Other work than the night, while faults go on: jobs that are placed by their names, short programs, and large values."""

import argparse
import os
import random
import sys
import zlib
from concurrent.futures import Future

import numpy
import tablestack
from cluster import HERE, Cluster, sh

# From 4,096 tasks on, a job's tasks are placed where their files are.
TASKS = 5000


def run_and_verify(cluster: Cluster, generator: str, draw: random.Random, flags: str = "") -> None:
    name = f"shape-{cluster.recorder.new_id()}"
    path = f"{cluster.folder}/data/{name}.jsonl"
    sh(f"TABLESTACK={cluster.binary} {generator} --seed {draw.randrange(1 << 30)} > {path}")
    cluster.insist(f"submit {path} --name {name} --timeout 10")
    for command in (f"job wait {name}", f"verify {path} --name {name} --allow-reruns {flags}"):
        cluster.expect_exit("shapes", f"--timeout 200 {command}", 0, limit=400)
    os.remove(path)
    cluster.run(f"--timeout 200 job rm {name}")


def by_names(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    own = [f"{cluster.binary} generate {it}" for it in ("renames", "shuffled", "crossing", "hot-directory")]
    others = [
        f"{sys.executable} -B {HERE}/../../bench/jobs {it}"
        for it in ("overwriting", "all-to-all", "work-slots")
    ]
    run_and_verify(cluster, f"{draw.choice(own + others)} --tasks {TASKS}", draw)
    for top in ("solver", "warehouse", "etl"):  # Those of bench/jobs are the same for every seed.
        cluster.run(f"--timeout 200 fs rm --recursive /{top}")


def programs(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    run_and_verify(cluster, f"{cluster.binary} generate programs --tasks 200", draw, "--run-programs")


def values(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """An executor without a name frees large results. Each reader scribbles on the array that they all take."""

    def make(seed: int, size: int) -> object:
        return numpy.frombuffer(random.Random(seed).randbytes(size), "u1").copy()

    def scribble(array: numpy.typing.NDArray[numpy.uint8]) -> int:
        checksum = zlib.crc32(array.tobytes())
        array[::1000] += 1
        return checksum

    with tablestack.Client(timeout=300) as client, client.executor() as executor:
        readers: dict[Future[int], int] = {}
        for size in (1000, 70_000, 3_000_000):
            seed = draw.randrange(1 << 30)
            value = executor.submit(lambda it: it, executor.submit(make, seed, size))
            checksum = zlib.crc32(random.Random(seed).randbytes(size))
            readers |= {executor.submit(scribble, value): checksum for _ in range(8)}
        del value
        for future, checksum in readers.items():
            seen = repr(future.exception()) if future.exception() else future.result()
            cluster.expect("values", "the checksum of a shared array", seen, checksum)
