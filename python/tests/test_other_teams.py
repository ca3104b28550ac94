"""Each route that Python, mailboxes and the dashboard offer, as another team's user would take it."""

import contextlib
import json
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import fsspec
import pytest
from helpers import scalar, until
from test_teams import command, member, run

import tablestack
from tablestack import current_task

SECRET, FILE = b"hush", "/vision/deep/classified"
LARGE = SECRET * (1 << 20)
CLOSED = "belongs to team vision"


@pytest.fixture(scope="module")
def teams():
    with tablestack.LocalCluster(stores=1, interpreters=2, timeout=120) as cluster:
        ann, bob = member(cluster, "ann", "vision"), member(cluster, "bob", "speech")
        ann.files.pipe({FILE: SECRET, "/vision/large": LARGE})
        bob.files.pipe("/speech/own", b"own")
        yield cluster, ann, bob
        assert ann.files.cat(ann.files.find("/vision")) == {FILE: SECRET, "/vision/large": LARGE}
        ann.close()
        with contextlib.suppress(tablestack.Error):
            # It tells again of the tasks that were refused.
            bob.close()


def write(files, mode):
    with files.open(FILE, mode) as file:
        file.write(b"x")


def each_range(files):
    return files.cat_ranges([FILE], [0], [2], on_error="raise")


USES = {
    "cat": lambda files: files.cat(FILE),
    "ranges": each_range,
    "open": lambda files: files.open("/vision/large").read(),
    "url": lambda files: files.cat_file(f"tablestack://{FILE[1:]}"),
    "size": lambda files: files.size(FILE),
    "missing": lambda files: files.info("/vision/missing"),
    "exists": lambda files: files.exists(FILE),
    "list": lambda files: files.ls("/vision"),
    "mapper": lambda files: files.get_mapper("/vision/deep")["classified"],
    "replace": lambda files: write(files, "wb"),
    "append": lambda files: write(files, "ab"),
    "touch": lambda files: files.touch(FILE, truncate=False),
    "make": lambda files: files.mkdir("/vision/new"),
    "copy out": lambda files: files.cp_file(FILE, "/speech/taken"),
    "copy in": lambda files: files.cp_file("/speech/own", "/vision/new"),
    "move out": lambda files: files.mv(FILE, "/speech/taken"),
    "move in": lambda files: files.mv("/speech/own", "/vision/new"),
    "move all": lambda files: files.mv("/vision", "/mine", recursive=True),
    "remove": lambda files: files.rm_file(FILE),
    "remove all": lambda files: files.rm("/vision", recursive=True),
}
SEARCHES = {
    "find": lambda files: files.find("/", detail=True),
    "walk": lambda files: list(files.walk("/")),
    "glob": lambda files: files.glob("/*/deep/*"),
    "du": lambda files: files.du("/", total=False),
    "cat": lambda files: files.cat("/", recursive=True),
    "dots": lambda files: files.cat_file(f"/speech/..{FILE}"),
    "slashes": lambda files: files.cat_file(f"//.{FILE}"),
}


def here_and_in_a_function(bob, use):
    yield lambda: use(bob.files)
    with bob.executor() as his:
        yield his.submit(lambda: use(fsspec.filesystem("tablestack"))).result


@pytest.mark.parametrize("use", USES)
def test_fsspec_refuses_a_closed_path(teams, use):
    for attempt in here_and_in_a_function(teams[2], USES[use]):
        with pytest.raises((PermissionError, tablestack.TaskFailed), match=CLOSED):
            attempt()


def test_a_transaction_is_refused_whole(teams):
    files = teams[2].files
    with pytest.raises(PermissionError, match=CLOSED), files.transaction:
        files.pipe({"/speech/new": b"", "/vision/new": b""})
    assert not files.exists("/speech/new")


@pytest.mark.parametrize("search", SEARCHES)
def test_a_search_finds_nothing_that_is_closed(teams, search):
    for attempt in here_and_in_a_function(teams[2], SEARCHES[search]):
        with contextlib.suppress(PermissionError, ValueError):
            found = repr(attempt())
            assert "classified" not in found and "hush" not in found


def test_a_function_its_children_and_its_programs_are_kept_out(teams):
    def read():
        return current_task().read(FILE)

    with teams[2].executor() as his:
        for future in [
            his.options(reads=[FILE]).submit(read),
            his.future(his.submit(lambda: current_task().options(reads=[FILE]).spawn(read)).result()),
            his.submit(lambda: current_task().rename(FILE, "/speech/taken")),
            his.submit(lambda: current_task().rename("/speech/own", "/vision/new")),
            his.submit(lambda: current_task().delete("/vision")),
            his.run(["cat", "in"], inputs={"in": FILE}),
            his.run(["true"], deletes=[FILE]),
        ]:
            with pytest.raises(tablestack.TaskFailed, match=CLOSED):
                future.result()


def test_a_jobs_results_errors_and_logs_are_its_teams(teams):
    _, ann, bob = teams

    def fail():
        print(SECRET)
        raise ValueError(SECRET)

    with ann.executor("hers") as hers, bob.executor() as his:
        values = [hers.options(id=id).submit(bytes, it) for id, it in [("small", SECRET), ("large", LARGE)]]
        assert [value.result() for value in values] == [SECRET, LARGE]
        assert isinstance(hers.options(id="error").submit(fail).exception(), ValueError)
        seen = bob.attach("hers")
        for attempt in [
            *(lambda id=id: bob.attach("hers").future(id).result() for id in ["small", "large", "error"]),
            lambda: next(bob.attach("hers").completed()).result(),
            lambda: seen.log("error"),
            lambda: seen.submit(int).result(),
            lambda: bob.executor("hers", resume=True).options(id="small").submit(int).result(),
            lambda: seen.cancel_task("small"),
            lambda: seen.set_priority(1),
            seen.pause,
            seen.cancel,
        ]:
            with pytest.raises((PermissionError, tablestack.Error), match="closed to you|belongs to"):
                attempt()
        with pytest.raises(Exception) as refusal:
            his.submit(bytes, seen.future("large")).result()
        assert "hush" not in repr([refusal.value, seen.report(), bob.query("select * from jobs").to_pylist()])
        assert scalar(bob, "select count(*) from tasks where job = 'hers'") == 0
        assert hers.submit(int).result() == 0
    for attempt in [seen.retry, seen.remove]:
        with pytest.raises(tablestack.Error, match="belongs to"):
            attempt()


def test_mailboxes_are_open_to_all_and_the_messages_of_a_job_are_not(teams, tmp_path):
    _, ann, bob = teams
    ann.mailbox("box").send(LARGE[:60_000])
    assert bob.mailbox("box").peek().letters[0].body == LARGE[:60_000]
    sender = {"id": "sender", "sim": {"sends": [{"to": "receiver", "bytes": 8}]}}
    receiver = {"id": "receiver", "messages": 1, "labels": ["absent"], "sim": {}}
    (tmp_path / "job").write_text(f"{json.dumps(sender)}\n{json.dumps(receiver)}\n")
    ann.submit_file(tmp_path / "job", "mail")
    waiting = "select count(*) from messages where receiver = 'receiver' or job = 'mail'"
    until(lambda: scalar(ann, waiting))
    assert scalar(bob, waiting) == 0
    assert bob.mailbox("receiver").peek().letters == []


def test_the_dashboards_port_gives_a_submitter_no_more_than_sql_does(teams, tmp_path):
    cluster = teams[0]
    store = json.loads(run(cluster, "access", "dashboard", "--json"))["stores"][0]
    password = urllib.parse.urlsplit(run(cluster, "bob", "sql", "--url").decode().strip()).password
    headers = {"Authorization": f"Bearer {password}", "Content-Type": "application/sql"}
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(path, body=None):
        return (
            direct.open(urllib.request.Request(f"{store}/{path}", body and body.encode(), headers))
            .read()
            .decode()
        )

    listed = ask("sql", "select path from files")
    assert "/speech/own" in listed and "classified" not in listed + ask("metrics")
    assert CLOSED in ask("sql", f"select * from ancestors where origin = '{FILE}'")
    assert "other teams' directories" in ask("sql", "select * from sys.parts")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        ask(f"sign-in?key={password}")
    (tmp_path / "bob.toml").write_bytes(command(cluster, "bob")[2].read_bytes())
    link = subprocess.run(
        [cluster.program, "--cluster", tmp_path / "bob.toml", "dashboard"], capture_output=True
    )
    assert b"needs an observer's access file" in link.stderr and not link.stdout
