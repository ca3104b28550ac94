#!/usr/bin/env python3
"""Four machines run 400 sound shell pipelines. On one, a neighbour with the worker's user leaks processes until the user's limit
(RLIMIT_NPROC) is nearly reached. No task may fail for that: "a broken worker" uses no retries (J14, J59, J60).
CONTROL=1 leaves the neighbour out.
"""

import os
import shutil
import subprocess

import rig
from rig import CONTROL, bug, fine, main

TASKS, USER = 400, 3_000_000 + os.getpid()
RETRIES = int(os.environ.get("RETRIES", 0))
AS_USER = ["prlimit", "--nproc=100", "setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
# It takes all the ids that there are, and then gives two back.
NEIGHBOUR = """
$| = 1; my @children;
while (defined(my $child = fork)) { if (!$child) { <STDIN>; exit } push @children, $child }
kill(9, $_), waitpid($_, 0) for @children[0, 1];
print "ready\\n"; <STDIN>;
"""


def story(cluster):
    rig.T = shutil.copy(rig.T, cluster.folder)
    cluster.start_stores()
    *sound, sick = cluster.add_machines(4)
    access = shutil.copy(cluster.folder / "worker.toml", sick.scratch.with_suffix(".worker.toml"))
    os.chown(access, USER, USER), os.chown(sick.scratch, USER, USER)
    [machine.start_worker("--slots=4") for machine in sound]
    sick.start_worker("--slots=4", under=AS_USER, access=access)
    cluster.await_nodes()
    program = lambda job, n: {
        "argv": ["sh", "-c", "seq 1000 | sort -r | uniq | wc -l > out; sleep 0.2"],
        "outputs": {"out": f"/{job}/{n}"},
    }
    lines = lambda job, count: [
        {"id": f"t{n}", "retries": RETRIES, "exec": program(job, n)} for n in range(count)
    ]
    assert cluster.time("before", lines("before", 64), 30) and cluster.states("before") == {"done": 64}, (
        "set-up: the first job failed"
    )
    assert cluster.rows(f"select 1 from tasks where worker like '{sick.name}/%'"), (
        "set-up: the machine ran no task"
    )
    if not CONTROL:
        neighbour = cluster.spawn(
            *AS_USER, "perl", "-e", NEIGHBOUR, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd="/"
        )
        assert neighbour.stdout.readline(), "set-up: the neighbour did not start"
    assert cluster.time("night", lines("night", TASKS), 60), "set-up: the job did not end"
    CONTROL or neighbour.stdin.close()
    failed = cluster.rows(
        "select split_part(worker, '/', 1) as node, error, count(*) as n from tasks where state = 'failed' group by 1, 2 order by 3 desc"
    )
    if not failed:
        return fine("all tasks are done")
    return bug(
        f"{sum(row['n'] for row in failed)} of {TASKS} sound tasks failed, such as {failed[0]}; {cluster.complaints(sick)}"
    )


main(story)
