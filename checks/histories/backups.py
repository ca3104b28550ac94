"""Backups are taken under faults, and each is restored into a cluster of its own on the laptop.

What that cluster holds goes into the record, and the judge holds it to what it demands of a query's snapshot.
"""

import argparse
import json
import math
import os
import random
import shutil
import zlib

from cluster import HUB, LAPTOP, PARTITIONS, Cluster, Process
from load import SNAPSHOT, unpack
from record import now


class Copy:
    """A local cluster without workers, so that no function of the backup runs again."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.folder = cluster, f"{cluster.folder}/data/copy"

    def run(self, command: str, *more: str) -> str:
        argv = f"--cluster {self.folder}/access.toml --timeout 120 {command}"
        done = self.cluster.run(argv, *more, machine=LAPTOP)
        what = f"the exit code of `{command}` in a restored cluster"
        self.cluster.expect("backup", what, done.returncode, 0, said=(done.stdout + done.stderr)[-600:])
        assert done.returncode == 0, done.stderr
        return done.stdout

    def rows(self, query: str) -> list[list[str]]:
        return [list(row.values()) for row in json.loads(self.run("sql --format json", query))]

    def read_files(self) -> None:
        """The clients keep replacing and deleting these, so only the backup's pins have kept their bytes."""
        local = f"{self.folder}/files"
        for top in ("reg", "archive"):
            self.run(f"fs get --recursive /{top} {local}/{top}")
        for path, checksum in self.rows(SNAPSHOT["registers"]):
            with open(local + path, "rb") as file:
                data = file.read()
            is_whole = zlib.crc32(data[: 1 << 20]) == int(checksum) and "damaged" not in unpack(data)
            self.cluster.expect("backup", f"whether the restored {path} is whole", is_whole, True)

    def finish_night(self, tasks: int) -> None:
        """The newest night goes on from where the backup caught it, and must come out right."""
        jobs = [job for (job,) in self.rows("select job from jobs where state = 'running' order by job")]
        nights = [job for job in jobs if job.startswith("night-")][-1:]
        for job in set(jobs) - set(nights):
            self.cluster.run(f"--cluster {self.folder}/access.toml job cancel {job}", machine=LAPTOP)
        for night in nights:
            generate = f"generate night --tasks {tasks} --seed {night.split('-')[1]}"
            with open(path := f"{self.folder}/night.jsonl", "w") as file:
                file.write(self.cluster.must(generate))
            argv = f"worker --cluster {self.folder}/worker.toml --workers 100 --slots 64 --threads 2"
            worker = Process(
                self.cluster, "worker-copy", LAPTOP, [self.cluster.binary, *argv.split()]
            ).start()
            self.run(f"run {path} --name {night}")
            self.run(f"verify {path} --name {night} --allow-reruns")
            worker.kill()


def back_up_and_restore(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """Into one folder each time, so all but the first are later backups. Some commands are killed on the way."""
    folder, copy = f"{cluster.folder}/data/backup", Copy(cluster)
    cluster.run(f"backup {folder}", limit=draw.uniform(0.1, 1.5))
    began = now()
    if cluster.expect_exit("backup", f"--timeout 300 backup {folder}", 0).returncode:
        return
    shape = f"--stores {draw.choice([1, 3])} --holders {draw.choice([0, 3])} --partitions {PARTITIONS}"
    copy.run(f"up --dir {copy.folder} {shape} --workers 0 --replica-threads 2")
    copy.run(f"restore {folder}")
    seen = {name: copy.rows(query) for name, query in SNAPSHOT.items()}
    id = cluster.recorder.new_id()
    # The copy finishes the calls that were under way, which the original may do at any later time.
    span = dict(t0=began, t1=math.inf, res="ok")
    cluster.recorder.write(id=id, f="snapshot", is_copy=True, host=HUB, via=id, **span, **seen)
    copy.read_files()
    copy.finish_night(options.rate * 16)
    copy.run(f"down --dir {copy.folder}")
    for log in os.listdir(f"{copy.folder}/logs"):
        shutil.copy(f"{copy.folder}/logs/{log}", f"{cluster.folder}/logs/copy-{id}-{log}")
    shutil.rmtree(copy.folder)
