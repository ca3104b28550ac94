import contextlib
import os
import re
import select
import socket
import socketserver
import subprocess
import threading
import uuid
from pathlib import Path

import pytest
import tablestack
from conftest import KEY_ID, SECRET, eventually

# Three parts, of which the last is short.
LARGE = 17 * 2**20 + 5


def task(id, script, inputs=None, outputs=None, after=()):
    exec = {"argv": ["sh", "-c", script], "inputs": inputs or {}, "outputs": outputs or {}}
    return {"id": id, "after": list(after), "exec": exec}


def submit(cluster, tasks):
    cluster.run(tasks, "--name", name := uuid.uuid4().hex, verb="submit")
    return name


@pytest.mark.parametrize("size", [0, 3, 2**20, 8 * 2**20, LARGE])
def test_a_file_comes_in_and_goes_out(cluster, place, size):
    place.put("a b%20é+", data := os.urandom(size))
    files = f"--input=in={place / 'a b%20é+'}", f"--output=out={place / 'new/c d%41'}"
    cluster("exec", *files, "--", "cp", "in", "out")
    assert place.get("new/c d%41") == data


def test_a_folder_of_several_pages_comes_in_and_goes_out(cluster, s3, bucket, disk, tmp_path):
    files = {f"{number % 7}/{number}": b"x" * (number % 3) for number in range(1100)}
    for name, data in files.items():
        disk.put(f"in/{name}", data)
    bucket.put("out2/neighbour", b"its prefix begins alike")
    cluster.run([task("up", "cp -r in out", {"in/": disk / "in"}, {"out/": bucket / "out/"})])
    cluster.run([task("down", "cp -r in out", {"in/": bucket / "out"}, {"out/": disk / "out"})])
    out = disk.path / "out"
    assert {str(it.relative_to(out)): it.read_bytes() for it in out.rglob("*") if it.is_file()} == files


def test_a_changed_object_reruns_exactly_its_dependants(cluster, place):
    tasks = [task(it, "cp in out", {"in": place / it}, {"out": place / f"parts/{it}"}) for it in "ab"]
    tasks += [
        task(f"{it}2", "rev in >out", {"in": place / f"parts/{it}"}, {"out": place / f"{it}2"}, it)
        for it in "ab"
    ]
    tasks += [task("all", "cat in/* >out", {"in/": place / "parts"}, {"out": place / "all"}, "ab")]

    def programs_run():
        name = cluster.run(tasks, "--reuse")["job"]
        rows = cluster.sql(f"select task from attempts where job = '{name}' and cpu_ms is not null")
        return sorted(id for (id,) in rows)

    place.put("a", b"12\n")
    place.put("b", b"34\n")
    assert programs_run() == ["a", "a2", "all", "b", "b2"]
    assert programs_run() == []
    place.put("b", b"56\n")
    assert programs_run() == ["all", "b", "b2"]
    assert [place.get(it) for it in ("a2", "b2", "all")] == [b"21\n", b"65\n", b"12\n56\n"]
    place.put("all", b"spoilt")
    assert programs_run() == ["all"]
    assert place.get("all") == b"12\n56\n"


def test_the_lineage_has_the_versions(cluster, bucket):
    bucket.put("in", b"1")
    name = cluster.run([task("t", "cp in out", {"in": bucket / "in"}, {"out": bucket / "out"})])["job"]
    rows = cluster.sql(f"select access, path, version from lineage where job = '{name}' and path like 's3:%'")
    assert sorted(row[:2] for row in rows) == [["read", bucket / "in"], ["wrote", bucket / "out"]]
    assert all(version for *_, version in rows)


def test_a_failed_attempt_publishes_nothing(cluster, place):
    cluster.run([task("t", "echo half >out; exit 1", outputs={"out": place / "out"})], code=1)
    assert place.get("out") is None
    script = "echo $TABLESTACK_ATTEMPT >out; [ $TABLESTACK_ATTEMPT = 2 ]"
    cluster.run([task("t", script, outputs={"out": place / "out"}) | {"retries": 1}])
    assert place.get("out") == b"2\n"


def test_a_later_job_replaces_an_object_and_an_earlier_one_does_not(cluster, place, tmp_path):
    gate, outputs = tmp_path / "gate", {"out": place / "out"}
    cluster.run([task("t", "echo first >out", outputs=outputs)])
    slow = submit(
        cluster, [task("t", f"until [ -e {gate} ]; do sleep 0.1; done; echo old >out", outputs=outputs)]
    )
    cluster.run([task("t", "echo new >out", outputs=outputs)])
    gate.touch()
    assert "a later job has made" in cluster("job", "wait", slow, code=1)
    assert place.get("out") == b"new\n"


def test_a_missing_input_fails_its_task(cluster, place):
    assert "there is no file" in cluster.run([task("t", "true", {"in": place / "no"})], code=1)
    assert "there is no folder" in cluster.run([task("t", "true", {"in/": place / "no"})], code=1)


def test_a_task_waits_for_a_worker_that_reaches_its_prefix(cluster, s3):
    s3.put("s3://lab/opener/in", b"1")
    name = submit(cluster, [task("t", "test -s in", {"in": "s3://lab/opener/in"})])
    eventually(lambda: "--outside s3://lab/opener/" in cluster("task", "explain", name, "t", code=None))
    worker = subprocess.Popen(cluster.command("worker", "--name=wider", "--outside=s3://lab"))
    try:
        cluster("job", "wait", name)
    finally:
        worker.terminate()
        worker.wait()


def test_no_path_leaves_a_prefix(cluster, disk, tmp_path):
    (tmp_path / "private").write_text("private")
    disk.put("fine", b"fine")
    (disk.path / "inside").symlink_to(disk.path / "fine")
    (disk.path / "away").symlink_to(tmp_path)
    cluster.run([task("t", "grep fine in", {"in": disk / "inside"})])
    cluster.run([task("t", "true", {"in": disk / "../x"})], code=2)
    for inputs in {"in": disk / "away/private"}, {"in/": disk / "away"}, {"in/": disk.url}:
        assert "a link leads out" in cluster.run([task("t", "true", inputs)], code=1)
    for name in "away/private", "away/new/out":
        assert "a link leads out" in cluster.run(
            [task("t", "echo >out", outputs={"out": disk / name})], code=1
        )
    assert [(it.name, it.read_text()) for it in tmp_path.iterdir()] == [("private", "private")]
    assert "would let tasks read" in cluster("worker", f"--outside=file://{cluster.folder}", code=2)


def test_the_keys_stay_with_the_worker(cluster, bucket):
    bucket.put("in", b"1")
    cluster.run([task("t", "env >out", {"in": bucket / "in"}, {"out": bucket / "env"})])
    assert b"PATH=" in bucket.get("env") and b"AWS_" not in bucket.get("env")
    wrong = os.environ | {"AWS_SECRET_ACCESS_KEY": "wrong"}
    refusal = cluster("fs", "put", "-r", bucket.url, "/refused", code=1, env=wrong)
    assert "403" in refusal and KEY_ID not in refusal
    without = {name: value for name, value in os.environ.items() if "ACCESS_KEY" not in name}
    assert "there are no keys" in cluster("fs", "put", bucket / "in", "/refused", code=2, env=without)
    assert subprocess.run(["grep", "-rqF", "-e", KEY_ID, "-e", SECRET, cluster.folder]).returncode == 1


def test_an_outage_makes_tasks_wait_and_uses_no_retry(cluster, s3, bucket):
    bucket.put("in", b"1")
    s3.kill()
    try:
        tasks = [
            task("r", "test -s in", {"in": bucket / "in"}),
            task("w", "echo 2 >out", outputs={"out": bucket / "out"}),
        ]
        name = submit(cluster, tasks)
        for id in "r", "w>export":
            log = "task", "log", name, id
            eventually(lambda log=log: "waiting, since S3 does not answer" in cluster(*log, code=None))
        eventually(
            lambda: cluster.sql(f"select id from tasks where job = '{name}' and id = 'r' and attempts > 1")
        )
        assert cluster.sql(f"select state from jobs where job = '{name}'") == [["running"]]
    finally:
        s3.start()
    cluster("job", "wait", name)
    assert bucket.get("out") == b"2\n"


def test_a_pipeline_survives_the_death_of_workers_a_store_and_s3(cluster, s3, place, tmp_path):
    parts = [os.urandom(LARGE if number % 4 == 0 else 1000) for number in range(12)]
    tasks = []
    for number, data in enumerate(parts):
        place.put(f"in/{number}", data)
        script = f"until [ -e {tmp_path}/{number // 4} ]; do sleep 0.05; done; cp in out"
        tasks.append(
            task(f"{number:02}", script, {"in": place / f"in/{number}"}, {"out": place / f"out/{number:02}"})
        )
    gather = task(
        "all", "cat in/* >out", {"in/": place / "out"}, {"out": place / "all"}, [it["id"] for it in tasks]
    )
    name = submit(cluster, [*tasks, gather])
    faults = [
        (lambda: cluster.signal("worker"), cluster.heal),
        (lambda: cluster.signal("store", count=1), cluster.heal),
        (s3.kill, s3.start),
    ]
    for stage, (fault, mend) in enumerate(faults):
        (tmp_path / str(stage)).touch()
        done = f"select id from tasks where job = '{name}' and state = 'done' and id >= '{4 * stage:02}'"
        if stage == 2:
            eventually(lambda done=done: cluster.sql(done))
        fault()
        mend()
        assert all(place.get(f"out/{number:02}") in (None, data) for number, data in enumerate(parts))
    cluster("job", "wait", name)
    assert [place.get(f"out/{number:02}") for number in range(12)] == parts
    assert place.get("all") == b"".join(parts)


def test_a_future_succeeds_when_its_outputs_are_exported(cluster, place):
    place.put("in", b"1")
    with tablestack.Client(cluster.access).executor() as executor:
        copy = executor.run(["cp", "in", "out"], inputs={"in": place / "in"}, outputs={"out": place / "out"})
        again = executor.options(after=[copy], id="again")
        again.run(["cp", "in", "out"], inputs={"in": place / "out"}, outputs={"out": place / "again"})
        copy.result()
        assert place.get("out") == b"1"
        with pytest.raises(tablestack.TaskFailed, match="exited with code 1"):
            executor.run(["false"], outputs={"out": place / "never"}).result()
        spawned = {"out": place / "spawned"}
        executor.submit(lambda: tablestack.current_task().run(["sh", "-c", "echo >out"], outputs=spawned))
    assert (place.get("again"), place.get("spawned")) == (b"1", b"\n")


def test_a_folder_shows_nothing_that_an_earlier_run_left_in_an_output(cluster, place):
    place.put("top/own", b"")
    for names in "a b", "a":
        make = task("make", f"mkdir out; cd out; touch {names}", outputs={"out/": place / "top/made"})
        inputs = {"in/": place / "top", "made/": place / "top/made"}
        look = task("look", "find in made -type f | sort >out", inputs, {"out": place / "seen"}, ["make"])
        cluster.run([make, look])
    assert place.get("seen").split() == [b"in/made/a", b"in/own", b"made/a"]


def test_the_alignment_example_runs_outside(cluster, place, tmp_path):
    example = Path(__file__).parents[3] / "examples/align"
    for script in "make-data", "serial":
        subprocess.run([example / script, tmp_path], check=True)
    for name in "reference.fa", "reads.fq":
        place.put(name, (tmp_path / name).read_bytes())
    job = (example / "job.jsonl").read_text().replace('"/align/', f'"{place.url}/')
    cluster("run", "-", data=job.encode())
    (tmp_path / "aligned.bam").write_bytes(place.get("aligned.bam"))
    subprocess.run([example / "compare", tmp_path / "serial.bam", tmp_path / "aligned.bam"], check=True)


def whole_request(data, client):
    """With it, a request can arrive even if its sender has been stopped."""
    head, _, body = data.partition(b"\r\n\r\n")
    length = re.search(rb"(?i)content-length: (\d+)", head)
    while length and len(body) < int(length[1]) and (more := client.recv(1 << 20)):
        body += more
    return head + b"\r\n\r\n" + body


# The upload has been revoked, or the object is no longer the one that it was to replace.
REFUSED = 404, 412


class Delayer(socketserver.ThreadingTCPServer):
    """Stands before S3, and holds back each request that would publish an object."""

    daemon_threads = True
    cuts_bodies = False
    held = rb"(PUT /[^? ]* |POST \S*uploadId)"
    sent_bytes = 0

    def __init__(self, s3):
        super().__init__(("127.0.0.1", 0), None)
        self.s3, self.holds, self.released, self.answers = s3, threading.Event(), threading.Event(), []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def release(self):
        """Returns the status with which S3 answers the request that was held."""
        self.answers.clear()
        self.released.set()
        return int(eventually(lambda: self.answers)[0].split()[1])

    def finish_request(self, client, _):
        host, port = self.s3.address.split(":")
        with socket.create_connection((host, int(port))) as server, contextlib.suppress(OSError):
            while True:
                [ready, *_], _, _ = select.select([client, server], [], [])
                if not (data := ready.recv(1 << 20)):
                    return
                if self.cuts_bodies and ready is server and len(data) > 1000:
                    return client.sendall(data[:1000])
                if ready is server:
                    self.answers.append(data[:12])
                elif re.match(self.held, data):
                    data = whole_request(data, client)
                    self.holds.set()
                    self.released.wait()
                self.sent_bytes += len(data) * (ready is client)
                (client if ready is server else server).sendall(data)


@pytest.mark.parametrize("size", [1, LARGE])
@pytest.mark.parametrize("first", [None, b"first", b"new\n"])
def test_a_delayed_export_does_not_replace_a_later_jobs_object(bare, s3, bucket, size, first):
    if first:
        bucket.put("out", first)
    delayer, outputs, flags = Delayer(s3), {"out": bucket / "out"}, ("--slots=1", "--outside=s3://lab")
    delayed = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{delayer.server_address[1]}"}
    workers = [subprocess.Popen(bare.command("worker", "--name=delayed", *flags), env=delayed)]
    try:
        old = submit(bare, [task("t", f"head -c {size} /dev/zero >out", outputs=outputs)])
        assert delayer.holds.wait(120)
        workers.append(subprocess.Popen(bare.command("worker", "--name=prompt", *flags)))
        bare.run([task("t", "echo new >out", outputs=outputs)])
        assert delayer.release() in REFUSED
        assert "a later job has made" in bare("job", "wait", old, code=1)
    finally:
        for worker in workers:
            worker.kill()
        delayer.shutdown()
    assert bucket.get("out") == b"new\n"


def test_a_download_that_is_cut_off_uses_no_retry(bare, s3, bucket):
    bucket.put("in", os.urandom(LARGE))
    delayer = Delayer(s3)
    delayer.cuts_bodies = True
    cut_off = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{delayer.server_address[1]}"}
    worker = subprocess.Popen(bare.command("worker", "--outside=s3://lab"), env=cut_off)
    try:
        name = submit(bare, [task("t", "cp in out", {"in": bucket / "in"}, {"out": "/out"})])
        eventually(lambda: "waiting, since" in bare("task", "log", name, "t", code=None))
        delayer.cuts_bodies = False
        bare("job", "wait", name)
    finally:
        worker.kill()
        delayer.shutdown()
    bare("fs", "get", "/out", bare.folder / "out")
    assert (bare.folder / "out").read_bytes() == bucket.get("in")
