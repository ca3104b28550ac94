"""Records the clusters that `tests/cluster/format11.rs` and `format12_and_later.rs` open.

They stand for users' data, so they are never recorded again. These scripts show what they hold.

    python record.py BINARY ../formatNUMBER NAME

That needs the binary and the Python package of the format's release: 0.3.0 for format 15, commit e2210dd9 for format 14,
commit ddf19c2d for format 13, 0.2.0 for format 12, commit 4637c3a for format 11, and the
parent of d8cbcff7 for `format8`.

NAME.tar.xz is a folder of `tablestack up`. Its credentials are public, and only for tests.
NAME.json says what the folder holds, and how its jobs ended when that release itself went on.
"""

import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

import since12
import since14
import tablestack
from cluster import FORMAT, NAME, OUTPUT, Cluster, summary, until
from contents import add_ended_jobs, add_files, add_mail, add_running_work


def note_logs(cluster: Cluster) -> None:
    for job, task in (("finished", "first"), ("finished", "third"), ("failed", "second")):
        log = cluster.attempt("task", "log", job, task)
        assert log.returncode == 0
        cluster.expected["logs"].append([job, task, summary(log.stdout), log.stderr.decode().splitlines()[0]])


def note_endings(cluster: Cluster) -> None:
    """Goes on with the recording's own binary, as the test will with a later one."""
    rows = json.loads(cluster.run("sql", "select job, state from jobs", "--format=json"))
    cluster.run("job", "cancel", "waiting-functions")
    cluster.run("job", "retry", "failed")
    if FORMAT > 13:
        cluster.run("job", "resume", "steered")
        cluster.run("job", "resume", "exporting")
        cluster.spawn("worker", "--slots=1", f"--outside={since14.EXPORTING.as_uri()}/")
    cluster.run("submit", str(cluster.folder / "sim-dependent.jsonl"), "--name=sim-dependent")
    with tablestack.Client() as client:
        client.attach("growing").close()
    cluster.spawn("worker", "--slots=256", *(since12.ALL_EQUIPMENT if FORMAT > 11 else []))
    for row in rows:
        report = json.loads(cluster.attempt("job", "wait", row["job"], "--json").stdout)
        ending = {key: report[key] for key in ("state", "tasks", "done", "digest")}
        cluster.expected["jobs"][row["job"]] = {"was": row["state"], "ends": ending}


def record_busy(cluster: Cluster) -> None:
    shape, equipment = (since12.SHAPE, since12.EQUIPMENT) if FORMAT > 11 else ([], [])
    if FORMAT > 11:
        shape = [*shape, f"--holders={since14.HOLDERS if FORMAT > 13 else 1}"]
    if FORMAT > 13:
        equipment = [*equipment, *since14.worker_flags(cluster)]
    cluster.start(*shape)
    cluster.spawn("worker", "--slots=24", f"--python={sys.executable}", *equipment, RECORDING="1")
    cluster.run("credentials", "issue", "submitter", "revoked")
    cluster.run("credentials", "revoke", "revoked")
    for step in (add_files, add_mail, add_ended_jobs, note_logs):
        step(cluster)
    if FORMAT > 13:
        since14.add_teams_and_jobs(cluster)
    if FORMAT > 11:
        since12.add_files_and_jobs(cluster)
        with since12.mounted_and_locked(cluster):
            add_running_work(cluster, "lock_leases")
            end(cluster)
    else:
        add_running_work(cluster, "unlinked_uploads")
        end(cluster)
    cluster.archive()
    if NAME == "backup":
        since12.restore(cluster)
    cluster.up()
    note_endings(cluster)


def end(cluster: Cluster) -> None:
    {"killed": Cluster.kill, "backup": since12.leave_only_a_backup}.get(NAME, Cluster.down)(cluster)


def record_upgraded(cluster: Cluster) -> None:
    """Follows the advice with which a later release refuses a folder of format 8."""
    cluster.unpack("format8")
    cluster.start()
    # The ten minutes of the advice would log megabytes of ticks. With `--checkpoint-after` so low, this is enough.
    time.sleep(60)
    cluster.down()
    cluster.archive()
    cluster.up()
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
    recorders = dict.fromkeys(("stopped", "killed", "backup", "format8"), record_busy)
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
