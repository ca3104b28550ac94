#!/usr/bin/env python3

# Of six stores two die, so that the one partition with a team's tasks loses its majority. Partition 0 and others go on, and new
# jobs avoid those that are down. A team with a ceiling on slots must be able to run such a job. CONTROL=1 gives the team no ceiling.
import itertools
import os
import signal
import subprocess
import time

import rig


def test(folder):
    rig.must("credentials", "issue", "submitter", "alice", "--team", "vision", "--dir", f"{folder}/cluster")
    rig.must("team", "set", "vision", "--slots", "none" if rig.CONTROL else "16")
    alice = ["--cluster", f"{folder}/cluster/alice.toml"]
    tasks = lambda count, ms: rig.job(
        *[dict(id=str(n), group=str(n), sim=dict(sleep_ms=ms)) for n in range(count)]
    )
    replicas = rig.rows("select partition_id, node from replicas")
    down = lambda pair: {
        partition for partition, _ in replicas if all([partition, it] in replicas for it in pair)
    }
    pairs = list(itertools.combinations(sorted({it[1] for it in replicas}), 2))
    for attempt in range(20):
        night = rig.job(*[dict(id=str(n), group=str(attempt), sim=dict(sleep_ms=500)) for n in range(2000)])
        rig.must(*alice, "submit", "-", "--name", "night", input=night)
        homes = {it for [it] in rig.rows("select distinct partition_id from tasks where job = 'night'")}
        pair = next((it for it in pairs if homes <= down(it) and not down(it) & {"0", "1"}), None)
        if pair:
            break
        rig.must(*alice, "job", "cancel", "night"), rig.must(*alice, "job", "rm", "night")
    assert pair
    time.sleep(3)
    [os.kill(rig.pids(folder, "store")[it], signal.SIGKILL) for it in pair]
    time.sleep(5)
    # The old job is out of the way from here on. The command gives up, but the partitions that are up hear of it.
    rig.cli(*alice, "--timeout", 3, "job", "cancel", "night")
    time.sleep(20)

    def run(name, *who):
        began = time.monotonic()
        try:
            code = rig.cli(*who, "run", "-", "--name", name, input=tasks(10, 0), timeout=45).returncode
        except subprocess.TimeoutExpired:
            code = None
        return code, time.monotonic() - began

    (code, seconds), (team_code, team_seconds) = run("of-no-team"), run("of-the-team", *alice)
    assert code == 0
    why = (
        rig.cli(*alice, "task", "explain", "of-the-team", "0").stdout.strip().splitlines()[-1:]
        if team_code != 0
        else ""
    )
    fate = "had not ended after" if team_code is None else f"exited with {team_code} after"
    return (
        team_code == 0,
        f"with partitions {sorted(map(int, down(pair)))} down, an admin's job of 10 empty tasks took {seconds:.1f} s, and the team's {fate} {team_seconds:.1f} s {why}",
    )


rig.run(test, "--stores", "6", "--partitions", "8", "--workers", "4", "--worker-processes", "1")
