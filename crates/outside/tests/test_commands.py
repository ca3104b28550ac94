import json
import os
import subprocess
from pathlib import Path

from conftest import PROGRAM, Cluster, eventually
from test_tasks import Delayer

SCALER = Path(__file__).parents[3] / "deploy/scale-workers"


def test_a_tree_goes_in_and_out_and_only_changes_go_again(cluster, bucket):
    files = {"a": b"1", "empty": b"", "deep/er/large": os.urandom(17 * 2**20)}
    for name, data in files.items():
        bucket.put(f"in/{name}", data)
    path = "/" + bucket.url.rsplit("/")[-1]

    def copy_both_ways():
        verbs = ("put", bucket / "in", path), ("get", path, bucket / "out/")
        return [json.loads(cluster("fs", *verb, "-r", "--json"))["copied"] for verb in verbs]

    assert copy_both_ways() == [3, 3]
    assert copy_both_ways() == [0, 0]
    files |= {"a": b"2", "deep/er/large": os.urandom(17 * 2**20)}
    for name in "a", "deep/er/large":
        bucket.put(f"in/{name}", files[name])
    assert copy_both_ways() == [2, 2]
    assert {name: bucket.get(f"out/{name}") for name in files} == files
    assert "--force" in cluster("fs", "put", bucket / "in/empty", f"{path}/a", code=1)
    cluster("fs", "put", "--force", bucket / "in/empty", f"{path}/a")
    cluster("fs", "get", f"{path}/a", bucket / "out/a")
    assert bucket.get("out/a") == b""
    assert "there is no object" in cluster("fs", "put", bucket / "no", f"{path}/no", code=1)


def test_a_cluster_is_restored_from_a_bucket(bare, s3, bucket, tmp_path):
    bare("fs", "put", "-", "/large", data=(large := os.urandom(10 * 2**20).hex()).encode())
    bare("backup", bucket.url)
    bare("fs", "put", "-", "/later", data=b"later")
    bare("backup", bucket.url)
    assert s3("ls", bucket / "").stdout.count(b"generation-") == 1
    bare("restore", "--check", bucket.url)
    new = Cluster(tmp_path / "new", "--workers=0", "--stores=1")
    try:
        assert "another cluster" in new("backup", bucket.url, code=1)
        assert "other objects" in new("backup", "s3://lab/open", code=1)
        assert "no finished backup" in new("restore", bucket / "no", code=1)
        new("restore", bucket.url)
        assert new("fs", "get", "/large", "-") == large and new("fs", "get", "/later", "-") == "later"
    finally:
        new.down()


def test_a_backup_that_broke_off_sends_only_the_rest(bare, s3, bucket, tmp_path):
    bare("fs", "put", "-", "/large", data=(large := os.urandom(10 * 2**20).hex()).encode())
    (staging := tmp_path / "staging").mkdir()
    delayer, usual = Delayer(s3), os.environ | {"TMPDIR": str(staging)}
    delayer.held = rb"PUT \S*/current "
    delayed = usual | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{delayer.server_address[1]}"}
    with subprocess.Popen(bare.command("backup", bucket.url), env=delayed) as backup:
        assert delayer.holds.wait(120)
        assert "another backup" in bare("backup", bucket.url, env=usual, code=1)
        backup.kill()
    assert "no finished backup" in bare("restore", "--check", bucket.url, code=1, env=usual)
    bare("fs", "put", "-", "/later", data=b"later")
    delayer.held, delayer.sent_bytes = rb"$^", 0
    bare("backup", bucket.url, env=delayed)
    assert delayer.sent_bytes < 2**21 and not any(staging.iterdir())

    assert "goes on from there" in bare("restore", bucket.url, code=1, env=usual)
    new = Cluster(tmp_path / "new", "--workers=0", "--stores=1")
    try:
        delayer.answers.clear()
        new("restore", bucket.url, env=delayed)
        assert delayer.answers.count(b"HTTP/1.1 206") == 1 and not any(staging.iterdir())
        assert new("fs", "get", "/large", "-") == large and new("fs", "get", "/later", "-") == "later"
    finally:
        new.down()
        delayer.shutdown()


def test_an_idle_worker_exits_but_not_a_busy_one(bare):
    bare("exec", "--no-wait", "--name=long", "--", "sleep", "8")
    bare("worker", "--idle-exit=5", "--drain=0.1")
    assert bare.sql("select state, attempts from tasks") == [["done", "1"]]


def test_a_drained_worker_exits(bare):
    worker = subprocess.Popen(bare.command("worker", "--name=leaver"))
    try:
        bare("exec", "--", "true")
        [[name]] = bare.sql("select worker from workers")
        bare("sql", f"call drain_worker('{name}')")
        assert worker.wait(120) == 0
    finally:
        worker.kill()


def test_the_scaler_keeps_its_ceiling_and_backs_off(bare, tmp_path):
    sbatch, log = tmp_path / "sbatch", tmp_path / "log"
    sbatch.write_text(f"""#!/bin/sh
        [ -e {tmp_path}/works ] || exit 1
        echo + >>{tmp_path}/counts
        tablestack worker --name "scaled-$$" --slots 1 --idle-exit 3
        echo - >>{tmp_path}/counts""")
    sbatch.chmod(0o755)
    gate = f"until [ -e {tmp_path}/gate ]; do sleep 0.1; done"
    bare("exec", "--no-wait", "--name=many", "--array=1-6", "--", "sh", "-c", gate)
    path = f"{Path(PROGRAM).parent}:{os.environ['PATH']}"
    settings = {"INTERVAL": "1", "SHORTEST": "1", "TABLESTACK_CLUSTER": str(bare.access), "PATH": path}
    with log.open("w") as errors:
        scaler = subprocess.Popen([SCALER, "2", "1", sbatch], env=os.environ | settings, stderr=errors)
    try:
        eventually(lambda: "starting no other for 4 s" in log.read_text())
        (tmp_path / "works").touch()
        eventually(lambda: len(bare.sql("select task from leases")) >= 2)
        (tmp_path / "gate").touch()
        bare("job", "wait", "many")
        eventually(lambda: (text := (tmp_path / "counts").read_text()).count("+") == text.count("-"))
    finally:
        (tmp_path / "gate").touch()
        scaler.terminate()
        scaler.wait()
    signs = (tmp_path / "counts").read_text().split()
    assert max(signs[:end].count("+") - signs[:end].count("-") for end in range(len(signs))) == 2


def test_the_scaler_starts_no_worker_for_a_paused_job(bare, tmp_path):
    for name, tasks in ("paused", "1-6"), ("other", "1-2"):
        bare("exec", "--no-wait", f"--name={name}", f"--array={tasks}", "--", "true")
    bare("job", "pause", "paused")
    path = f"{Path(PROGRAM).parent}:{os.environ['PATH']}"
    settings = os.environ | {"TABLESTACK_CLUSTER": str(bare.access), "PATH": path}
    with subprocess.Popen([SCALER, "1", "1", "true"], env=settings, stderr=subprocess.PIPE) as scaler:
        said = scaler.stderr.readline()
        scaler.terminate()
    assert b"since 2 slots are wanted" in said
