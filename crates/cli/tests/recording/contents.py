"""What the busy clusters of every format hold."""

import multiprocessing
import os
from typing import Any

import tablestack
from cluster import Cluster, pattern, summary, until

# Only the recording's worker has this variable, so these programs succeed on any other.
HANG = 'test -z "$RECORDING" || sleep 3600'
FAIL = 'test -z "$RECORDING" || { echo not yet >&2; exit 7; }'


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


def add_running_work(cluster: Cluster, *filled_tables: str) -> None:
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
    until(lambda: cluster.count("sys.blocks join sys.uploads using (upload)"))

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
    for table in ("loans", "lent_names", "uploads", "sessions", "task_sections", *filled_tables):
        assert cluster.count(f"sys.{table}"), table
    assert cluster.count("(select distinct partition_id from sys.blocks)") > 1
    # No checkpoint has had the time to give this file's disk back.
    cluster.run("fs", "rm", "/gone-last")
