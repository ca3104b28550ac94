"""Promises that need no fault to be broken. Each is tried once, beside the usual load."""

import json
import time

from cluster import HERE

RIGHTS = {
    "fs ls /": "observer submitter worker",
    "job list": "observer submitter",
    "mail receive pair-rights --peek": "observer submitter",
    "mail send pair-rights hello": "submitter worker",
    "fs mkdir -p /rights": "submitter worker",
    "exec -- true": "submitter",
    "node drain store-1": "",
}


def lines(count, **fields):
    return "".join(json.dumps(dict(id=str(n), group=str(n), **fields)) + "\n" for n in range(count))


def steady(cluster):
    terms = lambda: sorted(cluster.rows("select partition_id, term from partitions"))
    time.sleep(10)  # Leaderships are shared out after the start.
    before = terms()
    time.sleep(20)
    cluster.expect("steady", "the list of terms", terms(), before)


def rights(cluster):
    cluster.must("credentials issue submitter submitter")
    for command, allowed in RIGHTS.items():
        for role in ("observer", "submitter", "worker"):
            done = cluster.run(f"--cluster {cluster.folder}/keys/{role}.toml {command}")
            seen = done.returncode and ("refused" if "may not" in done.stderr else done.stderr)
            due = 0 if role in allowed else "refused"
            cluster.expect("rights", f"the end of the {role}'s `{command}`", seen, due)


def secrets(cluster):
    script = f"env; cat {cluster.folder}/keys/*.toml {HERE}/program.py; true"
    cluster.must("exec --name secrets --output out=/secrets -- sh -c", f"({script}) > out")
    seen = cluster.must("fs get /secrets -")
    found = [it for it in ("PRIVATE KEY", "TABLESTACK_CLUSTER", "import json") if it in seen]
    cluster.expect("secrets", "what a program can read", found, ["import json"])


def buried(cluster):
    """A move gives a file a longer path than any new name may have."""
    deep = "/".join(["d" * 250] * 10)
    cluster.expect_exit("buried", f"fs put - /tree/{deep}/file", 0, input="bytes")
    cluster.expect_exit("buried", f"fs mkdir -p /pit/{deep}", 0)
    is_moved = cluster.run(f"fs mv /tree /pit/{deep}/tree").returncode == 0
    read = cluster.run(f"fs get {f'/pit/{deep}' * is_moved}/tree/{deep}/file -")
    cluster.expect("buried", "what the file has", read.stdout, "bytes", said=read.stderr[-200:])


def ahead_of_a_crowd(cluster):
    """The crowd fills all slots for two minutes. An urgent job and a wide task must each end in half a minute."""
    crowd = "".join(
        json.dumps(dict(id=str(n), slots=16, sim=dict(sleep_ms=1000 + n * 37 % 2000))) + "\n"
        for n in range(36_000)
    )
    cluster.expect_exit("no-error", "submit - --name crowd", 0, input=crowd)
    time.sleep(3)
    for check, job in (
        ("priority", lines(40, slots=16, priority=100, sim={})),
        ("wide", lines(1, slots=64, sim={})),
    ):
        cluster.expect_exit(check, f"run - --name {check}", 0, input=job, limit=30)
    waiting = cluster.rows("select count(*) > 0 from tasks where job = 'crowd' and state = 'ready'")
    cluster.expect("coverage", "whether the crowd still waits", waiting, [["t"]])
    cluster.insist("job cancel crowd")
