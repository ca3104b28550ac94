"""Records the clusters of format 11 that `tests/cluster/format11.rs` opens.

They stand for users' data, so they are never recorded again. This script shows what they hold.
It needs the binary and the Python package of commit 4637c3a, or for `format8` those of the parent of d8cbcff7:

    python record.py BINARY OUTPUT_FOLDER NAME

NAME.tar.xz is a folder of `tablestack up`. Its credentials are public, and only for tests.
NAME.json says what the folder holds, and how its jobs ended when 4637c3a itself went on.
"""

import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import tablestack

BINARY, OUTPUT, NAME = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
SHAPE = "--workers=0 --partitions=4 --replica-threads=2 --disk-reserve=16M --checkpoint-after=64K"
BANNER = "# FOR TESTS ONLY: these credentials are public.\n"
# Only the recording's worker has this variable, so these programs succeed on any other.
HANG = 'test -z "$RECORDING" || sleep 3600'
FAIL = 'test -z "$RECORDING" || { echo not yet >&2; exit 7; }'


def pattern(name: str, size: int) -> bytes:
    """Bytes that compress well, although no two rows of 512 are alike."""
    rows = (f"{name}:{row}".encode().ljust(512, b".") for row in range(size // 512 + 1))
    return b"".join(rows)[:size]


def summary(content: bytes) -> str:
    return f"{len(content)} bytes, CRC-32 {zlib.crc32(content):08x}"


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.children: list[subprocess.Popen[bytes]] = []
        self.expected: dict[str, Any] = {"files": {}, "mail": {}, "jobs": {}, "logs": []}
        os.environ["TABLESTACK_CLUSTER"] = str(folder / "access.toml")

    def attempt(self, *words: str, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([BINARY, *words], input=given, capture_output=True, check=False)

    def run(self, *words: str, given: bytes = b"", code: int = 0) -> bytes:
        outcome = self.attempt(*words, given=given)
        assert outcome.returncode == code, (words, outcome.stderr)
        return outcome.stdout

    def spawn(self, *words: str, **variables: str) -> subprocess.Popen[bytes]:
        child = subprocess.Popen([BINARY, *words], stdin=subprocess.PIPE, env=os.environ | variables)
        self.children.append(child)
        return child

    def count(self, rows: str) -> int:
        return int(self.run("sql", f"select count(*) from {rows}", "--format=csv").split()[1])

    def start(self, *flags: str) -> None:
        """Its stores move to a host that no other local cluster has, so that old addresses lead nowhere."""
        self.run("up", f"--dir={self.folder}", *SHAPE.split(), *flags)
        self.down()
        for file in [*self.folder.glob("*.toml"), self.folder / "ports.json"]:
            file.write_text(file.read_text().replace("127.0.0.1:", "127.0.11.11:"))
        self.up()

    def up(self) -> None:
        self.run("up", f"--dir={self.folder}")
        until(lambda: self.attempt("status").returncode == 0)

    def down(self) -> None:
        self.run("down", f"--dir={self.folder}")
        while self.children:
            child = self.children.pop()
            child.kill()
            child.wait()

    def kill(self) -> None:
        """One store goes first, so the replicas' logs end at different entries."""
        first, *others = json.loads((self.folder / "nodes.json").read_text())
        os.kill(first["pid"], signal.SIGKILL)
        self.put("/plain/on-two-stores", 1_500_000)
        for store in others:
            os.kill(store["pid"], signal.SIGKILL)
        self.down()

    def put(self, path: str, size: int) -> None:
        self.run("fs", "put", "-", path, "--force", given=pattern(path, size))
        self.expected["files"][path] = summary(pattern(path, size))

    def job_file(self, name: str, tasks: bytes | list[dict[str, Any]]) -> list[str]:
        """Saves a job file, and returns the arguments that submit it."""
        file = self.folder / f"{name}.jsonl"
        if isinstance(tasks, list):
            tasks = "".join(json.dumps(task) + "\n" for task in tasks).encode()
        file.write_bytes(tasks)
        return [str(file), f"--name={name}"]

    def generated(self, shape: str, tasks: int, seed: int) -> list[str]:
        lines = self.run("generate", shape, f"--tasks={tasks}", f"--seed={seed}")
        return self.job_file(f"sim-{shape}", lines)

    def unpack(self, name: str) -> None:
        self.folder.mkdir(mode=0o700)
        subprocess.run(["tar", "xf", OUTPUT / f"{name}.tar.xz", "-C", self.folder], check=True)
        self.expected = json.loads((OUTPUT / f"{name}.json").read_text())

    def archive(self) -> None:
        for file in self.folder.glob("*.toml"):
            file.write_text(BANNER + file.read_text().removeprefix(BANNER))
        left_out = [f"--exclude=./{it}" for it in ("logs", "nodes.json", "ports.json")]
        archive = str(OUTPUT / f"{NAME}.tar.xz")
        packing = ["--sparse", "--sort=name", "--use-compress-program=xz -9"]
        subprocess.run(["tar", "cf", archive, *packing, *left_out, "-C", self.folder, "."], check=True)


def add_files(cluster: Cluster) -> None:
    for size in (0, 1, 4096, 8193, 65_536, 65_537, 1 << 20, (1 << 20) + 1, 9_500_000):
        cluster.put(f"/plain/sizes/{size}", size)
    for number in range(12):
        cluster.put(f"/plain/a/b/c/{number % 3}/größe {number}", 700 * number)
    for size in (2_200_000, 30):
        cluster.put("/plain/replaced", size)
    for path, size in (("/gone/small", 100), ("/gone/large", 1_200_000), ("/old/file", 70_000)):
        cluster.run("fs", "put", "-", path, given=pattern(path, size))
    cluster.run("fs", "put", "-", "/gone-last", given=pattern("/gone-last", 3_300_000))
    cluster.run("fs", "rm", "/gone", "--recursive")
    cluster.run("fs", "mv", "/old", "/plain/moved")
    cluster.expected["files"]["/plain/moved/file"] = summary(pattern("/old/file", 70_000))
    cluster.run("fs", "mkdir", "/plain/empty")


def add_mail(cluster: Cluster) -> None:
    for name, sizes in {"short": [5, 0, 40, 41], "long": [3, 2000, 65_536], "drained": [1]}.items():
        letters = [(f"sender-{size % 2}", pattern(name, size)) for size in sizes]
        for sender, body in letters:
            cluster.run("mail", "send", name, "-", f"--from={sender}", given=body)
        with tablestack.Client() as client, client.mailbox(name).receive(limit=1) as step:
            step.state = f"state of {name}".encode()
        cluster.expected["mail"][name] = [f"{sender}: {summary(body)}" for sender, body in letters[1:]]


def program(task: str, script: str, output: str, **fields: object) -> dict[str, Any]:
    argv = ["sh", "-c", f"{script}; echo said {task}; echo warned >&2; head -c 70000 in > out"]
    files = {"inputs": {"in": "/plain/sizes/1048577"}, "outputs": {"out": output}}
    return {"id": task, "exec": {"argv": argv, "env": {"KIND": "test"}, **files}, **fields}


def programs(cluster: Cluster, job: str, script: str) -> list[str]:
    """A chain of three, whose second runs `script`."""
    tasks = [
        program("first", "seq 3000", f"/plain/{job}/first"),
        program("second", script, f"/plain/{job}/second", after=["first"], retries=1),
        program("third", "true", f"/plain/{job}/third", after=["second"], slots=2, priority=5),
    ]
    for task in tasks[: 1 if job == "cancelled" else 3]:
        output = summary(pattern("/plain/sizes/1048577", 70_000))
        cluster.expected["files"][f"/plain/{job}/{task['id']}"] = output
    return cluster.job_file(job, tasks)


def add_ended_jobs(cluster: Cluster) -> None:
    cluster.run("run", *cluster.generated("night", 60, 1))
    cluster.run("run", *programs(cluster, "finished", "true"))
    cluster.run("run", *programs(cluster, "failed", FAIL), code=1)
    cluster.run("submit", *programs(cluster, "cancelled", HANG))
    until(lambda: cluster.count("leases where job = 'cancelled' and task = 'second'"))
    cluster.run("job", "cancel", "cancelled")
    cluster.run("exec", "--name=removed", "--", "true")
    cluster.run("job", "rm", "removed")
    with tablestack.Client() as client, client.executor("functions") as job:
        powers = [job.options(id=f"power/{n}").submit(pow, 2, n) for n in range(8)]
        assert job.options(id="sum").submit(sum, powers).result() == 255


def add_growing_jobs() -> None:
    """Runs in a process that dies, so that the jobs stay open."""
    client = tablestack.Client()
    job = client.executor("growing")
    job.options(id="value").submit(bytes.ljust, b"a value", 200_000, b"v").result()
    gate = job.options(id="gate").run(["sh", "-c", HANG])
    for number in range(6):
        outputs = {"out": f"/plain/growing/{number}"}
        job.options(id=f"after/{number}", after=[gate]).run(["sh", "-c", "echo grown > out"], outputs=outputs)
    job.flush()

    job = client.executor("waiting-functions")
    gate = job.options(id="gate").run(["sh", "-c", HANG])
    base = job.options(id="base").submit(pow, 2, 5)
    job.options(id="square", after=[gate]).submit(pow, base, 2)
    assert base.result() == 32
    job.flush()
    os._exit(0)


def add_running_work(cluster: Cluster) -> None:
    grower = multiprocessing.get_context("spawn").Process(target=add_growing_jobs)
    grower.start()
    grower.join()
    assert grower.exitcode == 0
    cluster.expected["files"] |= {f"/plain/growing/{n}": summary(b"grown\n") for n in range(6)}
    cluster.run("submit", *programs(cluster, "running", HANG))
    until(lambda: cluster.count("leases where task in ('gate', 'second')") == 3)

    upload = cluster.spawn("fs", "put", "-", "/plain/unfinished")
    assert upload.stdin
    upload.stdin.write(pattern("/plain/unfinished", 5 << 20))
    upload.stdin.flush()

    # No worker of the recording is wide enough for the receiver, so its messages wait.
    sends = [{"to": "wide", "bytes": size} for size in (0, 64, 20_000)]
    large, tiny = "/wide/large", "/wide/" + "tiny" * 60
    writes = [{"path": large, "bytes": 70_000}, {"path": tiny, "bytes": 1}]
    sender = {"id": "sender", "sim": {"sends": sends, "writes": writes}}
    # So many reads are kept in sections, apart from the task's row.
    receiver = {"id": "wide", "messages": 3, "slots": 200, "sim": {"reads": [large] + [tiny] * 6000}}
    cluster.run("submit", *cluster.job_file("sim-wide", [sender, receiver]))
    until(lambda: cluster.count("messages where job = 'sim-wide'") == 3)
    cluster.spawn("submit", *cluster.generated("dependent", 1500, 2), "--rate=40")
    until(lambda: cluster.count("tasks where job = 'sim-dependent'"))
    shapes = {"crossing": 900, "renames": 300, "hot-directory": 400, "hot-collector": 300}
    for seed, (shape, tasks) in enumerate(shapes.items(), 3):
        cluster.run("submit", *cluster.generated(shape, tasks, seed))
    until(lambda: cluster.count("tasks where job = 'sim-crossing' and state = 'done'") > 50)
    for table in ("loans", "lent_names", "uploads", "unlinked_uploads", "sessions", "task_sections"):
        assert cluster.count(f"sys.{table}"), table
    assert cluster.count("(select distinct partition_id from sys.blocks)") > 1
    assert cluster.count("sys.blocks join sys.uploads using (upload)")
    # No checkpoint has had the time to give this file's disk back.
    cluster.run("fs", "rm", "/gone-last")


def note_logs(cluster: Cluster) -> None:
    for job, task in (("finished", "first"), ("finished", "third"), ("failed", "second")):
        log = cluster.attempt("task", "log", job, task)
        assert log.returncode == 0
        cluster.expected["logs"].append([job, task, summary(log.stdout), log.stderr.decode().splitlines()[0]])


def note_endings(cluster: Cluster) -> None:
    """Goes on with the recording's own binary, as the test will with a later one."""
    cluster.up()
    rows = json.loads(cluster.run("sql", "select job, state from jobs", "--format=json"))
    cluster.run("job", "cancel", "waiting-functions")
    cluster.run("job", "retry", "failed")
    cluster.run("submit", str(cluster.folder / "sim-dependent.jsonl"), "--name=sim-dependent")
    with tablestack.Client() as client:
        client.attach("growing").close()
    cluster.spawn("worker", "--slots=256")
    for row in rows:
        report = json.loads(cluster.attempt("job", "wait", row["job"], "--json").stdout)
        ending = {key: report[key] for key in ("state", "tasks", "done", "digest")}
        cluster.expected["jobs"][row["job"]] = {"was": row["state"], "ends": ending}


def record_busy(cluster: Cluster) -> None:
    cluster.start()
    cluster.spawn("worker", "--slots=24", f"--python={sys.executable}", RECORDING="1")
    cluster.run("credentials", "issue", "submitter", "revoked")
    cluster.run("credentials", "revoke", "revoked")
    for step in (add_files, add_mail, add_ended_jobs, note_logs, add_running_work):
        step(cluster)
    if NAME == "killed":
        cluster.kill()
    else:
        cluster.down()
    cluster.archive()
    note_endings(cluster)


def record_upgraded(cluster: Cluster) -> None:
    """Follows the advice with which a later release refuses a folder of format 8."""
    cluster.unpack("format8")
    cluster.start()
    # The ten minutes of the advice would log megabytes of ticks. With `--checkpoint-after` so low, this is enough.
    time.sleep(60)
    cluster.down()
    cluster.archive()
    note_endings(cluster)


def record_recovered(cluster: Cluster) -> None:
    """Each partition has one replica. One store goes back in time, and the mixture is accepted."""
    cluster.start("--replicas=1")
    for number in range(12):
        cluster.put(f"/from-{number}/directory/small", 100)
        cluster.put(f"/from-{number}/directory/large", 100_000)
        cluster.put(f"/from-{number}/file", 200)
        cluster.put(f"/to-{number}/kept", 300)
    store, copy = cluster.folder / "store-2", cluster.folder.parent / "copy"
    cluster.down()
    shutil.copytree(store, copy)
    cluster.up()
    for number in range(12):
        for moved in ("directory", "file"):
            cluster.run("fs", "mv", f"/from-{number}/{moved}", f"/to-{number}/{moved}")
    cluster.down()
    shutil.rmtree(store)
    shutil.move(copy, store)
    cluster.run("up", f"--dir={cluster.folder}")
    until(lambda: b"different times" in cluster.attempt("status").stderr)
    # Some partitions notice the mixture only once others have been recovered.
    while cluster.attempt("status").returncode:
        cluster.attempt("node", "abandon", "--accept-data-loss")
        time.sleep(5)
    until(lambda: cluster.count("sys.storage where kept_through is not null"))
    paths = cluster.run("sql", "select path from files", "--format=csv").decode().split()[1:]
    cluster.expected["files"] = {path: summary(cluster.run("fs", "get", path, "-")) for path in paths}
    cluster.down()
    cluster.archive()


def main() -> None:
    recorders = dict.fromkeys(("stopped", "killed", "format8"), record_busy)
    recorders |= {"upgraded": record_upgraded, "recovered": record_recovered}
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch) / "for-tests-only")
        try:
            recorders[NAME](cluster)
        finally:
            cluster.down()
    text = json.dumps(cluster.expected, indent=1, sort_keys=True, ensure_ascii=False)
    (OUTPUT / f"{NAME}.json").write_text(text + "\n")


if __name__ == "__main__":
    main()
