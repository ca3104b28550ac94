"""What the clients' machine does in each scene, and what it measures."""

import argparse
import json
import math
import re
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import stalls
from common import TABLESTACK, Failure, flags, note, run

from .clients import Clients, judge
from .nodes import Machine, bytes_under

Figures = dict[str, Any]
# What a task of the shape `bytes` writes.
TRUE_BYTES = 750_000
WRITE = re.compile(rb'("path":"[^"]*","bytes":)(\d+)')
OVERLOADING_JOBS = 16
# Only programs use a scratch disk, so the sick night has one beside so many of its tasks.
TASKS_A_PROGRAM = 200
REASSIGN_S = 10
# No partition may stall for longer, however busy the machine is.
STALL_S = 10
LOST = """select worker, count(*) as tasks, min(extract(epoch from finished_at)) as first,
max(extract(epoch from finished_at)) as last from attempts where outcome = 'lost' group by worker"""
GIVEN_BACK = (
    "select worker, count(*) as tasks from attempts where outcome not in ('lost', 'done') group by worker"
)
# These are kept with the record.
TRACES = {
    "events": "select * from events order by at",
    "attempts": "select * from attempts where outcome <> 'done' order by finished_at limit 50000",
    "seconds": """select floor(extract(epoch from finished_at)) as second, count(*) as done from tasks
                  where state = 'done' group by 1 order by 1""",
}
# A task that waits for a dead worker's lease to end is no stall, since `reassigned_s` limits that. Its next attempt is work.
AFTER_DEATHS = """(select partition_id, state, finished_at, coalesce(given_up_at, ready_at) as ready_at
from tasks left join (select job, task, max(finished_at) as given_up_at from attempts
                      where outcome = 'lost' and worker not in ({living}) group by job, task) as lost
on lost.job = tasks.job and lost.task = tasks.id) as work"""
# What a partition had to do when it stalled.
STALLED = """select attempts, count(*) as tasks, max(wait_ms) as wait_ms, max(run_ms) as run_ms from tasks
where partition_id = {partition} and extract(epoch from ready_at) <= {since} and extract(epoch from finished_at) > {since}
group by attempts"""


def longest(args: argparse.Namespace) -> float:
    """For how long a scene may go on, with its checks."""
    return 3 * args.seconds + 120


def write_job(path: Path, tasks: int, seed: int, task_bytes: int) -> None:
    def scale(write: re.Match[bytes]) -> bytes:
        return write[1] + b"%d" % (int(write[2]) * task_bytes // TRUE_BYTES)

    argv = [str(TABLESTACK), "generate", "bytes", *flags(tasks=tasks, seed=seed)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as generator, open(path, "wb") as file:
        while generator.stdout and (lines := generator.stdout.readlines(1 << 20)):
            file.write(WRITE.sub(scale, b"".join(lines)))
    if generator.returncode:
        raise Failure("the job could not be generated")


class Stage:
    def __init__(self, args: argparse.Namespace, machine: Machine, rate: int) -> None:
        self.args, self.machine, self.rate, self.began = args, machine, rate, 0.0

    def command(self, *words: object) -> str:
        return run(*self.machine.command(*words), limit=longest(self.args))

    def sql(self, query: str) -> list[Figures]:
        return json.loads(self.command("sql", "--format=json", "--timeout=600", query))

    def prepare(self, tasks: int, jobs: int, task_bytes: int | None = None) -> list[Path]:
        """Writes the job files, and waits for all nodes and for the start."""
        args = self.args
        files = [self.machine.folder / f"night-{number}.jsonl" for number in range(jobs)]
        with ProcessPoolExecutor() as pool:
            sizes = task_bytes or args.task_bytes
            jobs_written = [
                pool.submit(write_job, it, tasks // jobs, args.seed + n, sizes) for n, it in enumerate(files)
            ]
            for written in jobs_written:
                written.result()
        query = "select count(*) as up from nodes where state = 'up'"
        self.until("all nodes are up", lambda: self.sql(query)[0]["up"] == len(self.machine.plan.nodes))
        # In format 13 large files have as many copies as partitions have replicas.
        if "format 13" not in self.command("--version"):
            self.command("replicas", "set", args.replicas, "--large-files=3")
        if args.start_at and time.time() > args.start_at:
            raise Failure(f"the cluster was ready {time.time() - args.start_at:.0f} s after --start-at")
        self.began = args.start_at or time.time()
        time.sleep(max(0, self.began - time.time()))
        return files

    def until(self, what: str, holds: Callable[[], object]) -> None:
        deadline, why = time.time() + longest(self.args), ""
        while time.time() < deadline:
            try:
                if holds():
                    return
            except Failure as failure:
                why = f": {failure}"
            if ended := self.machine.ended():
                raise Failure(ended[0])
            time.sleep(0.2)
        raise Failure(f"never saw that {what}{why}")

    def submit(self, files: list[Path], verb: str, rate: int) -> list[subprocess.Popen[bytes]]:
        pace = flags(rate=max(1, rate // len(files))) if rate and files else []
        return [self.machine.begin(file.stem, verb, file, "--name", file.stem, *pace) for file in files]

    def wait(self, jobs: list[subprocess.Popen[bytes]]) -> float:
        """Returns when the last result was recorded."""
        self.until("the jobs have ended", lambda: all(job.poll() is not None for job in jobs))
        if any(codes := [job.returncode for job in jobs]) and not self.failed():
            raise Failure(f"the jobs' commands exited with {codes}")
        return self.sql("select max(extract(epoch from finished_at)) as at from tasks")[0]["at"] - self.began

    def failed(self) -> int:
        return self.sql("select count(*) as tasks from tasks where state = 'failed'")[0]["tasks"]

    def verify(self, file: Path) -> str | None:
        """Says what is wrong, if anything is."""
        try:
            self.command(
                "verify", file, "--name", file.stem, "--allow-reruns", "--sample-files=20", "--run-programs"
            )
        except Failure as failure:
            return f"{file.stem} is not verified: {failure}"
        return None

    def rate_between(self, first: float, last: float) -> int:
        span = f"extract(epoch from finished_at) between {self.began + first} and {self.began + last}"
        return round(self.sql(f"select count(*) as done from tasks where {span}")[0]["done"] / (last - first))

    def losses(self) -> list[Figures]:
        """The rows of `LOST`. A worker `was_alive` unless it had been killed or cut off before its first lost attempt."""
        deaths, rows = self.machine.plan.deaths(), self.sql(LOST)
        for row in rows:
            died = next((at for name, at in deaths.items() if row["worker"].startswith(name)), math.inf)
            row |= {"was_alive": row["first"] < self.began + died, "took": row["last"] - self.began - died}
        return rows

    def finishes(self) -> list[Figures]:
        living = ", ".join(["''", *(f"'{row['worker']}'" for row in self.losses() if row["was_alive"])])
        tasks = AFTER_DEATHS.format(living=living)
        return self.sql(stalls.FINISHES.format(origin=round(self.began * 1000), tasks=tasks))

    def reruns(self) -> Figures:
        losses = self.losses()
        living = [row for row in losses if row["was_alive"]] + self.sql(GIVEN_BACK)
        sick = sum(row["tasks"] for row in living if self.machine.plan.is_sick(row["worker"] or ""))
        return {
            "reruns_on_live": sum(row["tasks"] for row in living) - sick,
            "reruns_on_sick": sick,
            "reruns_on_dead": sum(row["tasks"] for row in losses if not row["was_alive"]),
            "reassigned_s": round(max([0.0, *(row["took"] for row in losses)]), 1),
        }


def capacity(stage: Stage) -> Figures:
    """The rate of an unpaced night, without its first fifth and its last."""
    seconds = stage.wait(stage.submit(stage.prepare(stage.args.probe_tasks, stage.args.jobs), "run", 0))
    return {"seconds": round(seconds, 1), "capacity": stage.rate_between(seconds / 5, seconds * 4 / 5)}


def night(stage: Stage) -> Figures:
    """The paced night, through whatever faults the plan has."""
    args, clients = stage.args, Clients(stage.machine)
    programs = [stage.machine.folder / "programs.jsonl"] if stage.machine.plan.sick else []
    pace = max(10, stage.rate // TASKS_A_PROGRAM)
    for file in programs:
        file.write_text(
            run(TABLESTACK, "generate", "programs", *flags(tasks=pace * args.seconds, seed=args.seed))
        )
    files = stage.prepare(stage.rate * args.seconds, args.jobs)
    jobs = stage.submit(files, "run", stage.rate) + stage.submit(programs, "run", pace)
    with clients.running():
        stage.machine.harm(stage.began)
        seconds = stage.wait(jobs)
    note(f"the jobs ended after {seconds:.1f} s")
    for name, query in TRACES.items():
        (stage.machine.folder / f"record/{name}.csv").write_text(stage.command("sql", "--format=csv", query))
    ops, reruns = clients.finish(), stage.reruns()
    broken = judge(ops) + stage.machine.troubles()
    if reruns["reassigned_s"] > REASSIGN_S:
        broken.append(f"a dead worker's tasks were given up only after {reruns['reassigned_s']} s")
    with ThreadPoolExecutor() as pool:
        broken += filter(None, pool.map(stage.verify, files + programs))
    note(f"broken so far: {broken}")
    finishes = stage.finishes()
    stall, at, partition = max(stalls.each(finishes, 0, args.seconds * 1000))
    # A sick worker may keep a partition's last task for longer, which the night's end shows.
    if (worst := stalls.longest_stall(finishes, 0, math.inf)) > STALL_S and not programs:
        broken.append(f"a partition recorded no result for {worst} s, though it had work")
    stalled = STALLED.format(partition=partition, since=stage.began + at + 0.001)
    wait = stage.sql("select percentile_cont(0.99) within group (order by wait_ms) as p99 from tasks")[0][
        "p99"
    ]
    queries = [op.t1 - op.t0 for op in ops if op.f == "capacity"]
    return {
        "rate": stage.rate,
        "seconds": round(seconds, 1),
        "stall_s": stall,
        "stalled": {"partition": partition, "at_s": at, "tasks": stage.sql(stalled)},
        **reruns,
        "failed": stage.failed(),
        **clients.alerts.figures(stage.began),
        "wait_p99_ms": round(wait),
        "query_median_ms": round(1000 * statistics.median(queries or [0])),
        "recorded_calls": len(ops),
        "unanswered_calls": sum(op.res == "maybe" for op in ops),
        "broken": broken,
    }


def overload(stage: Stage) -> Figures:
    """Many submitters, which do not wait for workers, offer twice the capacity. Urgent tasks must pass them."""
    args, urgent = stage.args, stage.machine.folder / "urgent.jsonl"
    seconds, offered = max(args.seconds / 4, 15), 2 * args.capacity
    files = stage.prepare(round(offered * seconds), OVERLOADING_JOBS)
    urgent.write_text('{"id":"urgent","priority":100,"sim":{"sleep_ms":1}}\n')
    stage.submit(files, "submit", offered)
    time.sleep(seconds / 3)
    took: list[float] = []
    while (asked := time.time()) < stage.began + seconds:
        stage.command("run", urgent, f"--name=urgent-{len(took)}")
        took.append(time.time() - asked)
        time.sleep(0.5)
    waits = stage.sql("select max(wait_ms) as ms from tasks where priority = 100")
    return {
        "share_done": round(stage.rate_between(seconds / 3, seconds) / args.capacity, 2),
        "urgent_s": round(waits[0]["ms"] / 1000, 2),
        "urgent_run_s": round(max(took), 2),
        **stage.reruns(),
        "broken": stage.machine.troubles(),
    }


def rebuild(stage: Stage) -> Figures:
    """In an idle cluster a store is replaced, and then a holder of small files is removed."""
    machine, plan = stage.machine, stage.machine.plan
    files = stage.prepare(stage.args.probe_tasks, stage.args.jobs, min(stage.args.task_bytes, 32_000))
    stage.wait(stage.submit(files, "run", 0))
    began = time.time()
    run("dd", "if=/dev/zero", f"of={machine.folder}/zeros", "bs=1M", "count=256", "conv=fsync")
    disk = 256 * 2**20 / (time.time() - began)
    (machine.folder / "zeros").unlink()
    figures: Figures = {"disk_mb_s": round(disk / 1e6)}
    new = plan.place("store", len(plan.stores) + 1)
    for old in ([it for it in plan.stores if it.zone == new.zone][-1], plan.holders[0]):
        machine.kill(old)
        size, began = bytes_under(machine.folder / old.name), time.time()
        shutil.rmtree(machine.folder / old.name)
        if old.role == "store":
            machine.launch(new)
            stage.until("the new store has joined", lambda: new.address in stage.command("node", "list"))
        stage.command("node", "remove", old.name)
        took = time.time() - began
        size = bytes_under(machine.folder / new.name) if old.role == "store" else size
        note(f"{old.name}: {size / 1e6:.0f} MB in {took:.1f} s")
        figures |= {f"{old.role}_mb": round(size / 1e6), f"{old.role}_share": round(size / took / disk, 3)}
    return figures | {"broken": machine.troubles()}


ALL: dict[str, Callable[[Stage], Figures]] = {
    "capacity": capacity,
    "calm": night,
    "bad": night,
    "sick": night,
    "overload": overload,
    "rebuild": rebuild,
}
