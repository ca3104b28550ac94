"""Output folders that several jobs write, or that are a worker's whole prefix."""

import subprocess

import pytest
from conftest import eventually
from test_tasks import submit, task

TREE = "mkdir -p out/sub; echo 1 >out/a; echo 1 >out/sub/b"


def unexported(cluster, tmp_path, script, outputs):
    """A paused job whose program is done, and whose export has not begun. Also returns its tasks."""
    began, gate = tmp_path / "began", tmp_path / "gate"
    tasks = [task("t", f"touch {began}; until [ -e {gate} ]; do sleep 0.05; done; {script}", outputs=outputs)]
    name = submit(cluster, tasks)
    eventually(began.exists)
    cluster("job", "pause", name)
    gate.touch()
    eventually(
        lambda: cluster.sql(f"select state from tasks where job = '{name}' and id = 't'") == [["done"]]
    )
    return name, tasks


@pytest.mark.parametrize("later", [("out/", "d"), ("out/", "d/sub"), ("out/c", "d/c")])
def test_jobs_that_write_different_names_into_one_folder_both_succeed(cluster, place, tmp_path, later):
    earlier, _ = unexported(cluster, tmp_path, TREE, {"out/": place / "d"})
    cluster.run([task("t", "mkdir out; echo 2 >out/c", outputs={later[0]: place / later[1]})])
    assert place.get("d/a") is None
    cluster("job", "resume", earlier)
    cluster("job", "wait", earlier)
    assert place.get("d/a") == place.get("d/sub/b") == b"1\n"
    assert (place.get("d/c") or place.get("d/sub/c")) == b"2\n"


@pytest.mark.parametrize("later", [("out/c", it) for it in ("d", "d/a", "d/sub", "d/a/x")])
def test_a_job_is_not_done_if_a_later_one_has_taken_its_files_away(cluster, place, tmp_path, later):
    earlier, _ = unexported(cluster, tmp_path, TREE, {"out/": place / "d"})
    cluster.run([task("t", "mkdir out; echo 2 >out/c", outputs={later[0]: place / later[1]})])
    cluster("job", "resume", earlier)
    assert "a later job has made" in cluster("job", "wait", earlier, code=1)


def test_a_job_is_not_done_if_its_file_has_become_a_folder(cluster, bucket, tmp_path):
    earlier, _ = unexported(cluster, tmp_path, "echo 1 >out", {"out": bucket / "d"})
    cluster.run([task("t", "echo 2 >out", outputs={"out": bucket / "d/x"})])
    cluster("job", "resume", earlier)
    assert "a later job has made" in cluster("job", "wait", earlier, code=1)


@pytest.mark.parametrize("flags", [[], ["--reuse"]])
def test_a_later_job_may_make_the_same_folder_again(cluster, place, tmp_path, flags):
    earlier, tasks = unexported(cluster, tmp_path, TREE, {"out/": place / "d"})
    cluster.run(tasks, *flags)
    cluster("job", "resume", earlier)
    cluster("job", "wait", earlier)
    assert place.get("d/a") == place.get("d/sub/b") == b"1\n"


def test_two_jobs_that_race_for_a_new_folder_both_succeed(cluster, disk, tmp_path):
    def racer(letter, other, folder):
        meet = f"touch {tmp_path}/{letter}{folder}; until [ -e {tmp_path}/{other}{folder} ]; do :; done"
        make = f"mkdir out; for n in $(seq 200); do echo >out/{letter}$n; done"
        return submit(cluster, [task("t", f"{make}; {meet}", outputs={"out/": disk / folder})])

    for folder in "12345":
        earlier, later = racer("a", "b", folder), racer("b", "a", folder)
        cluster("job", "wait", later)
        cluster("job", "wait", earlier)
        assert [len(list((disk.path / folder).glob(f"{letter}*"))) for letter in "ab"] == [200, 200]


def test_an_output_folder_may_be_the_prefix_itself(bare, place):
    worker = subprocess.Popen(bare.command("worker", f"--outside={place.url}/"))
    try:
        name = submit(bare, [task("t", TREE, outputs={"out/": place.url})])
        eventually(lambda: place.get("sub/b"))
        bare("job", "wait", name)
    finally:
        worker.kill()
    assert place.get("a") == b"1\n"


def held_reader_of_tree(cluster, place, tmp_path, inputs, is_exported):
    """A paused job that has written TREE to d, and whose reader has not begun. Also returns its tasks."""
    began, made, gate = tmp_path / "began", tmp_path / "made", tmp_path / "gate"
    place.put("top/d/stale", b"0\n")
    hold = f"touch {began}; until [ -e {made} ]; do sleep 0.05; done"
    tasks = [
        task("t", f"{hold}; {TREE}", outputs={"out/": place / "top/d"}),
        task("w", f"until [ -e {gate} ]; do sleep 0.05; done"),
        task("r", f"find in -type f -exec cat {{}} + >{tmp_path}/seen", inputs, after=["t", "w"]),
    ]
    name = submit(cluster, tasks)

    def finish(id):
        query = f"select state from tasks where job = '{name}' and id = '{id}'"
        eventually(lambda: cluster.sql(query) == [["done"]])

    eventually(began.exists)
    if is_exported:
        made.touch()
        finish("t>export")
    cluster("job", "pause", name)
    made.touch()
    finish("t")
    gate.touch()
    return name, tasks


@pytest.mark.parametrize("is_exported", [False, True])
@pytest.mark.parametrize(
    ("read", "later"),
    [
        (("in/", "top/d"), ("out/", "top/d")),
        (("in/", "top/d"), ("out/a", "top/d/a")),
        (("in/", "top"), ("out/", "top/d")),
        (("in", "top/d/a"), ("out/a", "top/d/a")),
        (("in", "top/d/a"), ("out/", "top/d")),
    ],
)
def test_a_reader_fails_if_a_later_job_has_replaced_its_jobs_output(
    cluster, place, tmp_path, read, later, is_exported
):
    earlier, _ = held_reader_of_tree(cluster, place, tmp_path, {read[0]: place / read[1]}, is_exported)
    cluster.run([task("t", "mkdir out; echo 2 >out/a", outputs={later[0]: place / later[1]})])
    cluster("job", "resume", earlier)
    assert "a later job has made" in cluster("job", "wait", earlier, code=1)
    assert cluster.sql(f"select state from tasks where job = '{earlier}' and id = 'r'") == [["failed"]]
    assert not (tmp_path / "seen").exists()


@pytest.mark.parametrize("is_exported", [False, True])
def test_a_later_job_may_reuse_a_readers_input_or_write_beside_it(cluster, place, tmp_path, is_exported):
    earlier, tasks = held_reader_of_tree(cluster, place, tmp_path, {"in/": place / "top/d"}, is_exported)
    cluster.run([tasks[0], task("beside", TREE, outputs={"out/": place / "top/e"})], "--reuse")
    cluster("job", "resume", earlier)
    cluster("job", "wait", earlier)
    assert (tmp_path / "seen").read_text() == "1\n1\n"


def test_a_task_that_is_after_none_may_read_a_later_jobs_output(cluster, place):
    earlier = submit(cluster, [task("r", "grep 1 in/a", {"in/": place / "d"})])
    cluster("job", "wait", earlier, code=1)
    cluster.run([task("t", TREE, outputs={"out/": place / "d"})])
    cluster("job", "retry", earlier)
    cluster("job", "wait", earlier)


@pytest.mark.parametrize("is_exported", [False, True])
@pytest.mark.parametrize(
    ("read", "later"),
    [
        (("in/", "top/d"), ("out/", "top")),
        (("in/", "top/d"), ("out/", "top/d/sub")),
        (("in/", "top/d"), ("out/a", "top/d/new")),
        (("in", "top/d/sub/b"), ("out/", "top/d")),
    ],
)
def test_a_reader_sees_just_its_own_jobs_files_beside_a_later_jobs(
    cluster, place, tmp_path, read, later, is_exported
):
    earlier, _ = held_reader_of_tree(cluster, place, tmp_path, {read[0]: place / read[1]}, is_exported)
    cluster.run([task("t", "mkdir out; echo 2 >out/a", outputs={later[0]: place / later[1]})])
    cluster("job", "resume", earlier)
    # The later job has replaced `top/d/a`, which the earlier one may have yet to export.
    if read[0] == "in" and not is_exported:
        assert "a later job has made" in cluster("job", "wait", earlier, code=1)
    else:
        cluster("job", "wait", earlier)
    assert (tmp_path / "seen").read_text() == ("1\n1\n" if read[0] == "in/" else "1\n")
