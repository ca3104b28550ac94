"""Two teams side by side, while stores fail."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
import tablestack

from harness import until
from harness.faults import crash_store, pause_store

WORKERS, SLOTS, CEILING = 4, 8, 6
WEIGHTS = {"night-1": 2, "night-2": 1}
NIGHTS = {"night-1": 16_000, "night-2": 8_000}
CALLS, WINDOW_S = 1500, 30
SECRET = b"hush"


def slot_seconds(cluster):
    rows = cluster.rows("select team, sum(slot_seconds) as seconds from history group by team")
    return {row["team"]: row["seconds"] for row in rows}


def fail_over(cluster, seconds):
    """Harms the leader of partition 0, which reckons the shares and the ceilings, and then that of another."""
    end = time.monotonic() + seconds
    for turn in itertools.count():
        if turn >= 4 and time.monotonic() >= end:
            return
        leader = cluster.leader_of(turn % 2)
        [crash_store, pause_store][turn // 2 % 2](cluster, lambda _, leader=leader: leader)
        cluster.await_health()
        time.sleep(2)


def test_two_teams_keep_their_shares_ceilings_and_directories(unstarted):
    cluster = unstarted.start(workers=WORKERS, slots=SLOTS)
    clients, files = {}, {}
    for seed, team in enumerate(WEIGHTS, 1):
        cluster.run("credentials", "issue", "submitter", team, f"--team={team}")
        cluster.run("team", "set", team, f"--directory=/{team}", f"--weight={WEIGHTS[team]}", "--bytes=1G")
        clients[team] = tablestack.Client(cluster.folder / f"{team}.toml", timeout=120)
        clients[team].files.pipe(f"/{team}/secret", SECRET)
        files[team] = cluster.folder / f"{team}.jsonl"
        files[team].write_text(
            cluster.run("generate", "night", "--tasks", NIGHTS[team], "--seed", seed).stdout
        )

    def call(team, number):
        time.sleep(0.1)
        tablestack.current_task().write(f"/{team}/calls/{number}", b"made")
        return number

    futures = {}
    for team, client in clients.items():
        client.submit_file(files[team], team)
        job = client.executor(f"{team}-calls")
        futures[team] = [job.submit(call, team, number) for number in range(CALLS)]
        job.close()

    is_over, is_capped, held = Event(), Event(), []

    def watch():
        while not is_over.wait(0.05):
            for team, other in itertools.permutations(clients):
                assert clients[team].files.cat_file(f"/{team}/secret") == SECRET
                with pytest.raises(PermissionError):
                    clients[other].files.cat_file(f"/{team}/secret")
                # A client cannot know that a try which had no answer was refused too.
                with pytest.raises((PermissionError, tablestack.OutcomeUnknown)):
                    clients[other].files.pipe(f"/{team}/planted", b"")
            if is_capped.is_set():
                held.append(cluster.value("select slots from teams where team = 'night-2'"))

    with ThreadPoolExecutor(1) as pool:
        watcher = pool.submit(watch)
        try:
            before = slot_seconds(cluster)
            fail_over(cluster, WINDOW_S)
            used = {team: seconds - before.get(team, 0) for team, seconds in slot_seconds(cluster).items()}
            cluster.run("team", "set", "night-2", f"--slots={CEILING}")
            until(
                lambda: cluster.value("select slots from teams where team = 'night-2'") <= CEILING,
                "the ceiling",
            )
            settled = "select count(*) from leases l join jobs j using (job) where j.team = 'night-2'"
            until(lambda: cluster.value(settled) <= CEILING, "the earlier leases have ended")
            is_capped.set()
            fail_over(cluster, 0)
            waiting = cluster.value(
                "select count(distinct job) from tasks where state = 'ready' and job not like '%s'"
            )
        finally:
            is_over.set()
        watcher.result()

    shares = {
        team: used[team] / sum(used.values()) * sum(WEIGHTS.values()) / WEIGHTS[team] for team in WEIGHTS
    }
    print(
        f"slot seconds {used}, over the fair shares {shares}; {max(held)} slots at most in {len(held)} samples"
    )
    assert waiting == len(WEIGHTS), "a night has run out of tasks"
    assert all(abs(share - 1) <= 0.1 for share in shares.values())
    assert 0 < max(held) <= CEILING

    cluster.run("team", "set", "night-2", "--slots=none")
    for team, client in clients.items():
        assert [future.result() for future in futures[team]] == [*range(CALLS)]
        assert json.loads(cluster.run("job", "wait", team, "--json", patience=600).stdout)["state"] == "done"
        cluster.run("verify", files[team], "--name", team, "--allow-reruns")
        assert len(client.files.ls(f"/{team}/calls")) == CALLS
        assert not client.files.exists(f"/{team}/planted")
        client.close()
