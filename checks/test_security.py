"""Revocations, and where secrets end up."""

import re
import subprocess
import urllib.error
import urllib.request

import psycopg
import pytest
import tablestack

from harness import FAILED, faults, storm, until


def http_status(store, password):
    request = urllib.request.Request(
        f"http://{store.http}/metrics", None, {"Authorization": f"Bearer {password}"}
    )
    try:
        return urllib.request.urlopen(request, timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


def test_a_revoked_observer_stays_out_of_every_port_through_restarts(cluster):
    def assert_refused():
        assert "revoked" in cluster.run("--cluster", access, "fs", "ls", "/", check=False).stderr
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(url)
        assert {http_status(store, password) for store in cluster.members} <= {401, 403}

    access = cluster.issue("observer", "olga")
    url, password = (
        cluster.sql_url(access),
        cluster.run("--cluster", access, "dashboard", "--password").stdout.strip(),
    )
    session = psycopg.connect(url, autocommit=True)
    session.execute("select 1")
    assert {http_status(store, password) for store in cluster.stores} == {200}
    assert cluster.run("--cluster", access, "fs", "mkdir", "/made", check=False).returncode != 0

    cluster.run("credentials", "revoke", "olga")
    with pytest.raises(psycopg.Error):
        session.execute("select 1")
    assert_refused()
    for fault in [faults.rolling_restart, faults.empty_disk, faults.replace_store]:
        fault(cluster, lambda stores: stores[0])
        cluster.await_health()
        assert_refused()


def test_work_goes_on_when_its_worker_and_its_submitter_are_revoked(unstarted):
    cluster = unstarted.start(workers=0)
    cluster.add_worker("--slots=16", access=cluster.issue("worker", "walter")).may_end = True
    night = cluster.night("night", 2000)
    cluster.run("--cluster", cluster.issue("submitter", "sam"), "submit", night, "--name=night")
    until(lambda: cluster.value("select done from jobs") > 50, "the job is under way")

    cluster.stores[0].kill()
    for name in ["walter", "sam"]:
        cluster.run("credentials", "revoke", name, check=False)
    cluster.stores[0].start()
    cluster.await_health()
    by_walter = "select count(*) from tasks where state = 'done' and worker like 'worker-1/%'"
    then = cluster.value(by_walter)
    cluster.add_worker("--slots=64")
    cluster.run("job", "wait", "night")
    cluster.run("verify", night, "--name=night", "--allow-reruns")
    assert 50 < cluster.value(by_walter) == then < 2000


def test_no_key_or_password_is_in_a_log_or_a_data_folder(cluster):
    def sign_in(turn):
        cluster.rows("select count(*) from tasks")
        cluster.run("exec", "--", "env")

    storm(cluster, sign_in, least=3)
    secrets = {
        re.search(r":([^:]*)@", cluster.sql_url())[1],
        cluster.run("dashboard", "--password").stdout.strip(),
    }
    assert http_status(cluster.members[0], max(secrets)) == 200
    for file in cluster.folder.glob("*.toml"):
        secrets.update(re.findall(r"BEGIN PRIVATE KEY-----\n\S+\n(\S{40,})", file.read_text()))
    assert len(secrets) >= 7

    nodes = cluster.stores + cluster.workers
    for node in nodes:
        node.kill()
    files = [path for node in nodes for path in [node.log, *node.data.rglob("*")] if path.is_file()]
    assert len(files) > 50
    for path in files:
        content = path.read_bytes()
        assert not any(secret.encode() in content for secret in secrets), path


def test_no_submitter_adds_to_the_job_of_another(cluster):
    alice, bob = (cluster.issue("submitter", name) for name in ("alice", "bob"))
    client = tablestack.Client(alice)
    client.executor("open").options(id="hers").submit(abs, -1).result()
    lines = [{"id": f"t{n}", "sim": {}} for n in range(20_000)]
    unfinished = cluster.spawn("--cluster", alice, "submit", "-", "--name=half", stdin=subprocess.PIPE)
    whole = cluster.job_file("half", lines)
    unfinished.stdin.write(b"".join(whole.read_bytes().splitlines(keepends=True)[:10_000]))
    unfinished.stdin.flush()
    until(lambda: cluster.value("select count(*) from tasks where job = 'half'"), "a part is saved")
    unfinished.kill()

    def intrude(turn):
        assert cluster.run("--cluster", bob, "submit", whole, "--name=half", check=False).returncode == FAILED
        with pytest.raises(tablestack.Error) as refusal, tablestack.Client(bob) as intruder:
            job = intruder.attach("open")
            job.options(id=f"his{turn}").submit(abs, -1)
            job.flush()
        assert not isinstance(refusal.value, tablestack.Unavailable)

    storm(cluster, intrude, least=5, faults=faults.OF_STORES)
    client.close()
    assert cluster.rows("select id from tasks where job = 'open'") == [{"id": "hers"}]
    assert cluster.value("select count(*) from tasks where job = 'half'") <= 10_000
    cluster.run("--cluster", alice, "run", whole, "--name=half")
    cluster.run("verify", whole, "--name=half", "--allow-reruns")


def test_a_holders_credential_is_one_holder_until_it_is_revoked(cluster):
    access = cluster.issue("holder", "disk")

    def start(n):
        address, folder = cluster.address(50 + n), cluster.folder / f"holder-{n}"
        return cluster.spawn(
            "--cluster", access, "holder", "--name", f"h{n}", "--address", address, "--data", folder
        )

    names = "select holder from holders where holder like 'h%'"
    first = start(1)
    until(lambda: cluster.rows(names), "the first has joined")
    assert start(2).wait(60) != 0 and cluster.rows(names) == [{"holder": "h1"}] and first.poll() is None
    cluster.run("credentials", "revoke", "disk")
    first.wait(60)
