"""URLs follow the rules of cluster files: for the order of jobs, for readers, and for what earlier runs have left."""

import pytest
from conftest import eventually
from test_folders import unexported
from test_tasks import submit, task

SUM = "cat $(find in -type f) | awk '{n += $1} END {print n}'"


def held(cluster, tmp_path, script, outputs):
    """A job whose program runs, and the file that lets it end."""
    began, gate = tmp_path / "began", tmp_path / "gate"
    wait = f"touch {began}; until [ -e {gate} ]; do sleep 0.05; done"
    name = submit(cluster, [task("t", f"{script}; {wait}", outputs=outputs)])
    eventually(began.exists)
    return name, gate


def test_no_job_publishes_a_cancelled_jobs_bytes(cluster, place, tmp_path):
    (tmp_path / "bad").mkdir()
    good, _ = unexported(cluster, tmp_path, "echo good >out", {"out": place / "x"})
    bad, _ = unexported(cluster, tmp_path / "bad", "echo bad >out", {"out": place / "x"})
    cluster("job", "cancel", bad)
    cluster("job", "resume", good)
    assert "a later job has made" in cluster("job", "wait", good, code=1)
    assert place.get("x") is None


def test_an_object_stays_a_later_jobs_though_a_third_writes_its_folder(cluster, place, tmp_path):
    slow, gate = held(cluster, tmp_path, "echo old >out", {"out": place / "d/a"})
    for name in "ab":
        cluster.run([task("t", f"mkdir out; echo new >out/{name}", outputs={"out/": place / "d"})])
    gate.touch()
    assert "a later job has made" in cluster("job", "wait", slow, code=1)
    assert place.get("d/a") == b"new\n"


@pytest.mark.parametrize("inputs", [{"in": "d/y/reads"}, {"in/": "d/y"}])
def test_a_reader_gets_no_file_that_its_writer_no_longer_makes(cluster, place, inputs):
    def job(names):
        make = f"for it in {names}; do mkdir -p out/$it; echo >out/$it/reads; done"
        read = task("r", "true", {name: place / it for name, it in inputs.items()}, after="w")
        return [task("w", make, outputs={"out/": place / "d"}), read]

    cluster.run(job("x y"))
    assert "in this job's output" in cluster.run(job("x"), code=1)


def test_a_dropped_tasks_object_is_no_input_unless_it_is_given(cluster, place):
    def job(ids):
        writers = [task(it, f"echo {it} >out", outputs={"out": place / f"parts/{it}"}) for it in ids]
        return [*writers, task("all", "cat in/* >out", {"in/": place / "parts"}, {"out": place / "all"}, ids)]

    cluster.run(job("abc"))
    assert f"it reads {place / 'parts/c'}, which an earlier job left" in cluster.run(
        job("ab"), "--reuse", code=1
    )
    cluster.run(job("ab"), "--reuse", f"--given={place / 'parts/c'}")


@pytest.mark.parametrize("output", [("out/n", "d/total"), ("out/n", "d/sub/total"), ("out/", "d/sub")])
def test_an_input_folder_hides_a_programs_own_old_objects(cluster, place, output):
    tasks = [task("t", f"mkdir out; {SUM} >out/n", {"in/": place / "d"}, {output[0]: place / output[1]})]
    total = output[1] + "/n" * (output[0] == "out/")
    for number in 1, 2, 3:
        place.put(f"d/{number}", b"1\n")
        assert [cluster.run(tasks, "--reuse")["reused"] for _ in range(2)] == [0, 2]
        assert place.get(total) == b"%d\n" % number


def test_a_job_that_reuses_replaces_no_input(cluster, place):
    place.put("x", b"1\n2\n")
    tasks = [task("t", "tail -n +2 in >out", {"in": place / "x"}, {"out": place / "x"})]
    assert "the task reads it" in cluster.run(tasks, "--reuse", code=1)
    assert place.get("x") == b"1\n2\n"


def test_a_later_jobs_reuse_hides_nothing_from_a_job_that_only_reads(cluster, place, tmp_path):
    def day(name):
        return [task("t", f"mkdir out; echo {name} >out/{name}", outputs={"out/": place / "d"})]

    cluster.run(day("monday"))
    cluster.run(day("tuesday"))
    wait = task("w", f"until [ -e {tmp_path}/gate ]; do sleep 0.05; done")
    merge = submit(
        cluster, [wait, task("r", "cat in/* >out", {"in/": place / "d"}, {"out": place / "all"}, "w")]
    )
    assert cluster.run(day("tuesday"), "--reuse")["reused"] == 2
    (tmp_path / "gate").touch()
    cluster("job", "wait", merge)
    assert place.get("all") == b"monday\ntuesday\n"


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("linked", [("out/latest/x", "latest/x"), ("out/latest/", "latest"), ("out/", "")])
def test_a_link_does_not_let_an_earlier_job_win(cluster, disk, tmp_path, linked, is_reversed):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    outputs = [{linked[0]: disk / linked[1]}, {"out/latest/x": disk / "run7/x"}][:: -1 if is_reversed else 1]
    slow, gate = held(cluster, tmp_path, "mkdir -p out/latest; echo old >out/latest/x", outputs[0])
    cluster.run([task("t", "mkdir -p out/latest; echo new >out/latest/x", outputs=outputs[1])])
    gate.touch()
    assert "a later job has made" in cluster("job", "wait", slow, code=1)
    assert disk.get("run7/x") == b"new\n"


def test_a_reuse_behind_a_link_does_not_let_an_earlier_job_win(cluster, disk, tmp_path):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    cluster.run(usual := [task("t", "echo new >out", outputs={"out": disk / "latest/x"})])
    slow, gate = held(cluster, tmp_path, "echo old >out", {"out": disk / "run7/x"})
    assert cluster.run(usual, "--reuse")["reused"] == 2
    gate.touch()
    assert "a later job has made" in cluster("job", "wait", slow, code=1)
    assert disk.get("run7/x") == b"new\n"


@pytest.mark.parametrize("is_folder", [False, True])
def test_a_reader_gets_its_jobs_output_behind_a_link(cluster, disk, tmp_path, is_folder):
    disk.put("big/x", b"yesterday\n")
    (disk.path / "d").mkdir()
    (disk.path / "d/bam").symlink_to("../big")
    # The export fails, so the reader can have its job's bytes only from the copy.
    (disk.path / "a").mkdir()
    file, folder = {"o/bam/x": disk / "d/bam/x"}, {"o/": disk / "d"}
    outputs, inputs = (folder, file) if is_folder else (file, folder)
    write = task("w", "mkdir -p o/bam; echo today | tee a >o/bam/x", outputs=outputs | {"a": disk / "a"})
    cluster.run([write, task("r", f"cp o/bam/x {tmp_path}/seen", inputs, after="w")], code=1)
    assert (tmp_path / "seen").read_text() == "today\n"


def test_a_reader_behind_a_link_fails_on_a_later_jobs_bytes(cluster, disk, tmp_path):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    wait = task("wait", f"until [ -e {tmp_path}/gate ]; do sleep 0.05; done", after="w")
    read = task("r", "true", {"in": disk / "latest/x"}, after="w")
    read["after"].append("wait")
    first = submit(cluster, [task("w", "echo 1 >out", outputs={"out": disk / "latest/x"}), wait, read])
    export = f"select state from tasks where job = '{first}' and id = 'w>export'"
    eventually(lambda: cluster.sql(export) == [["done"]])
    cluster.run([task("w", "echo 2 >out", outputs={"out": disk / "run7/x"})])
    (tmp_path / "gate").touch()
    assert "a later job has made" in cluster("job", "wait", first, code=1)


def test_a_link_hides_no_leftover_from_reuse(cluster, disk):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    cluster.run(parts := [task(it, "echo 1 >out", outputs={"out": disk / f"run7/{it}"}) for it in "ab"])
    tasks = [parts[0], task("merge", "true", {"in/": disk / "latest"}, after="a")]
    assert "run7/b, which an earlier job left" in cluster.run(tasks, "--reuse", code=1)
    cluster.run(tasks, "--reuse", "--given", disk / "latest/b")


def test_a_linked_url_may_be_given(cluster, disk):
    (disk.path / "v2").mkdir()
    (disk.path / "ref").symlink_to("v2")
    cluster.run([task("i", "echo >out", outputs={"out": disk / "ref/index"})])
    tasks = [task("a", "true"), task("b", "true", {"in": disk / "ref/index"}, after="a")]
    cluster.run(tasks, "--reuse", f"--given={disk / 'ref'}")


def test_a_dropped_tasks_file_is_no_input_after_a_chmod(cluster, disk):
    cluster.run([task("w", "echo >out", outputs={"out": disk / "parts/x"})])
    (disk.path / "parts/x").chmod(0o600)
    tasks = [task("a", "true"), task("all", "true", {"in/": disk / "parts"}, after="a")]
    assert "which an earlier job left" in cluster.run(tasks, "--reuse", code=1)


@pytest.mark.parametrize("names", ["long", "long status"])
def test_a_busy_neighbour_fails_only_an_export_that_shares_its_name(cluster, disk, tmp_path, names):
    slow, _ = unexported(cluster, tmp_path, f"mkdir out; cd out; touch {names}", {"out/": disk / "d"})
    for number in range(33):
        cluster.run([task("t", f"echo {number} >out", outputs={"out": disk / "d/status"})])
    cluster("job", "resume", slow)
    cluster("job", "wait", slow, code=int("status" in names))
    assert (disk.get("d/long"), disk.get("d/status")) == (None if "status" in names else b"", b"32\n")


@pytest.mark.parametrize("later", ["1", "2"])
@pytest.mark.parametrize("inputs", [{"in": "latest/x"}, {"in/": "latest"}])
def test_a_reader_fails_if_its_link_is_pointed_at_a_later_jobs_bytes(cluster, disk, tmp_path, inputs, later):
    (disk.path / "run7").mkdir()
    (disk.path / "latest").symlink_to("run7")
    wait = task("wait", f"until [ -e {tmp_path}/gate ]; do sleep 0.05; done", after="w")
    read = task("r", "grep -r 1 in", {name: disk / it for name, it in inputs.items()}, after=["w", "wait"])
    first = submit(cluster, [task("w", "echo 1 >out", outputs={"out": disk / "latest/x"}), wait, read])
    export = f"select state from tasks where job = '{first}' and id = 'w>export'"
    eventually(lambda: cluster.sql(export) == [["done"]])
    cluster.run([task("w", f"echo {later} >out", outputs={"out": disk / "run8/x"})])
    (disk.path / "latest").unlink()
    (disk.path / "latest").symlink_to("run8")
    (tmp_path / "gate").touch()
    said = cluster("job", "wait", first, code=int(later != "1"))
    assert ("which a later job has made" in said) == (later != "1")


@pytest.mark.parametrize("flags", [[], ["--reuse"]])
def test_a_folder_of_links_gives_a_reader_its_jobs_output(cluster, disk, tmp_path, flags):
    disk.put("run/x", b"yesterday\n")
    (disk.path / "links").mkdir()
    (disk.path / "links/x").symlink_to("../run/x")
    # The export fails before it publishes anything, since a file has the place of a folder.
    disk.put("a/b", b"")
    outputs = {"x": disk / "run/x", "a/": disk / "a"}
    write = task("w", "mkdir -p a/b/c; echo today | tee a/b/c/d >x", outputs=outputs)
    read = task("r", f"cp in/x {tmp_path}/seen", {"in/": disk / "links"}, after="w")
    cluster.run([write, read], *flags, code=1)
    assert ((tmp_path / "seen").read_text(), disk.get("run/x")) == ("today\n", b"yesterday\n")
    read = cluster.sql(f"select path from lineage where task = 'r' and path like '{disk / ''}%' order by 1")
    assert read == [[disk / "links/x"], [disk / "run/x"]]
