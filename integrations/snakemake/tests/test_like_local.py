"""A Snakefile gives on the cluster what it gives under Snakemake's local executor."""

import os
import signal

import pytest
from conftest import DEADLINE, eventually

UPDATE = """
    rule add:
        input: "batch"
        output: update("table"), update(directory("parts")), update("new")
        shell: '''
            echo first | tee -a table parts/0 >> new
            if mkdir once; then %s; fi
            echo second | tee -a table parts/0 >> new
        '''
"""
UPDATED = ["old\nfirst\nsecond\n", "old\nfirst\nsecond\n", "first\nsecond\n"]
UNTOUCHED = ["old\n", "old\n", None]


def start_update(lab, mishap, *flags):
    (lab.work / "parts").mkdir()
    for name in ("table", "parts/0"):
        (lab.work / name).write_text("old\n")
        os.utime(lab.work / name, (1000, 1000))
    (lab.work / "batch").touch()
    return lab.start(UPDATE % mishap, *flags)


def outputs(lab):
    assert not list(lab.work.glob(".snakemake/tablestack/*"))
    paths = [lab.work / name for name in ("table", "parts/0", "new")]
    return [path.read_text() if path.exists() else None for path in paths]


@pytest.mark.parametrize("flags", [[], ["--groups", "add=bundle"]])
def test_a_failed_update_leaves_its_outputs_as_they_were(lab, flags):
    assert start_update(lab, "exit 1", *flags).wait(DEADLINE) == 1
    assert outputs(lab) == UNTOUCHED and (lab.work / "table").stat().st_mtime == 1000


def test_a_retried_update_happens_once(lab):
    assert start_update(lab, "exit 1", "--retries=1").wait(DEADLINE) == 0
    assert outputs(lab) == UPDATED


def test_an_update_whose_worker_is_lost_happens_once(lab):
    snakemake = start_update(lab, "sleep 3600")
    eventually((lab.work / "once").exists)
    lab.kill(lab.query("select node from workers where busy > 0")[0][0])
    assert snakemake.wait(DEADLINE) == 0
    assert outputs(lab) == UPDATED


def test_an_update_that_outlives_snakemake_happens_once(lab):
    assert start_update(lab, "sleep 3600", "--immediate-submit", "--notemp").wait(DEADLINE) == 0
    eventually((lab.work / "once").exists)
    lab.kill(lab.query("select node from workers where busy > 0")[0][0])
    lab.run("tablestack", "job", "wait", lab.only_job())
    assert [(lab.work / name).read_text() for name in ("table", "parts/0", "new")] == UPDATED


@pytest.mark.parametrize("mishap", ["exit 1", "sleep 3600"])
def test_an_output_in_remote_storage_is_updated_once(lab, mishap):
    snakefile = f"""
        rule add:
            input: "batch", before_update(storage.fs("remote/table"))
            output: update(storage.fs("remote/table"))
            shell: "echo first >> {{output}}; if mkdir once; then {mishap}; fi; echo second >> {{output}}"
    """
    (lab.work / "remote").mkdir()
    (table := lab.work / "remote/table").write_text("old\n")
    os.utime(table, (1000, 1000))
    (lab.work / "batch").touch()
    snakemake = lab.start(snakefile, "--retries=1")
    if "sleep" in mishap:
        eventually((lab.work / "once").exists)
        lab.kill(lab.query("select node from workers where busy > 0")[0][0])
    assert snakemake.wait(DEADLINE) == 0
    assert table.read_text() == UPDATED[0]


def test_an_update_that_fails_after_snakemake_has_gone_is_made_by_the_next_run(lab):
    assert start_update(lab, "exit 1", "--immediate-submit", "--notemp").wait(DEADLINE) == 0
    eventually(lambda: lab.query("select state from tasks") == [("failed",)])
    assert (lab.work / "table").stat().st_mtime == 1000
    assert lab.start(UPDATE % "exit 1").wait(DEADLINE) == 0
    assert [(lab.work / name).read_text() for name in ("table", "parts/0", "new")] == UPDATED


def test_ctrl_c_undoes_half_an_update(lab):
    snakemake = start_update(lab, "sleep 3600")
    eventually((lab.work / "once").exists)
    os.killpg(snakemake.pid, signal.SIGINT)
    assert snakemake.wait(DEADLINE) != 0
    assert outputs(lab) == UNTOUCHED


def test_a_rule_has_the_submitters_environment_which_no_observer_reads(lab):
    secret = "hunter2-" + os.urandom(8).hex()
    (lab.work / "profile").mkdir()
    (lab.work / "profile/config.yaml").write_text("executor: tablestack\njobs: 5\n")
    sent = {"LAB_TOKEN": secret, "LATIN": os.fsdecode(b"caf\xe9\n"), "LARGE": os.urandom(50_000).hex()}
    del lab.environment["ONLY_ON_WORKERS"]
    lab.environment |= sent | {"BASH_FUNC_module%%": "() { echo loaded; }", "SNAKEMAKE_PROFILE": "profile"}
    snakefile = """
        rule look:
            output: "seen", "loaded"
            shell: "env -0 > seen; module > loaded; until [ -e go ]; do sleep 0.1; done"
    """
    snakemake = lab.start(snakefile, "--verbose")
    eventually((lab.work / "loaded").exists)
    observer = ["tablestack", "--cluster", lab.home / "observer.toml"]
    tables = lab.query(
        "select table_schema || '.' || table_name from information_schema.tables "
        # These two need a file to begin at, and show only rows of `lineage`.
        "where table_schema in ('sys', 'public') and table_name not in ('ancestors', 'descendants')"
    )
    shown = "".join(lab.run(*observer, "sql", "--format=csv", f"select * from {it}") for (it,) in tables)
    (lab.work / "go").touch()
    assert snakemake.wait(DEADLINE) == 0
    seen = dict(it.split("=", 1) for it in os.fsdecode((lab.work / "seen").read_bytes()).split("\0")[:-1])
    assert sent.items() <= seen.items() and "ONLY_ON_WORKERS" not in seen
    assert (lab.work / "loaded").read_text() == "loaded\n"
    eventually(lambda: not os.path.exists(seen["TMPDIR"]))

    [(job, task)] = lab.query("select job, id from tasks")
    shown += "".join(lab.run(*observer, "--json", "task", verb, job, task) for verb in ("explain", "log"))
    assert "launch.py" in shown and secret not in shown and "LAB_TOKEN" not in shown
    assert (
        shown.count("TABLESTACK_SNAKEMAKE_0000") == shown.count('TABLESTACK_SNAKEMAKE_0000"",""<secret>') > 0
    )


def test_a_group_that_is_wider_than_any_worker_and_longer_than_an_argument_runs(lab):
    snakefile = """
        rule all:
            input: expand("out/{n}", n=range(10))
        rule short:
            output: "out/{n}"
            group: "bundle"
            params: size=lambda _: len(config["one"] + config["two"])
            shell: "echo {params.size} > {output}"
    """
    long = ["--config", "one=" + "x" * 70_000, "two=" + "y" * 70_000]
    assert lab.start(snakefile, "--group-components", "bundle=10", *long).wait(DEADLINE) == 0
    assert [path.read_text() for path in (lab.work / "out").iterdir()] == ["140000\n"] * 10
    assert lab.query("select slots from tasks") == [(4,)]


def test_a_failed_group_is_reported_with_what_it_printed(lab):
    snakefile = """
        rule bad:
            output: "bad"
            group: "bundle"
            shell: "echo no reads in sample $((6 * 7)) >&2; exit 3"
    """
    assert lab.start(snakefile).wait(DEADLINE) == 1
    assert "no reads in sample 42" in lab.log() and "tablestack task log" in lab.log()


def test_a_rules_daemon_is_killed_on_request(lab):
    snakefile = """
        rule serve:
            output: "out"
            shell: "exec 9> lock; flock 9; sleep 3600 >/dev/null 2>&1 & touch {output}"
    """
    assert lab.start(snakefile, "--tablestack-leftovers=kill").wait(DEADLINE) == 0
    lab.run("flock", "lock", "true")


def test_no_observer_reads_the_values_of_config(lab):
    snakefile = """
        rule use:
            output: "seen"
            run: open(output[0], "w").write(config["token"])
    """
    assert lab.start(snakefile, "--config", "token=hunter2").wait(DEADLINE) == 0
    assert (lab.work / "seen").read_text() == "hunter2"
    [(command,)] = lab.query("select command from tasks")
    assert command.endswith("launch.py")


def test_an_update_whose_failure_would_delete_the_stored_output_is_refused(lab):
    snakefile = """
        rule add:
            input: "batch", before_update(storage.fs("remote/table"))
            output: update(storage.fs("remote/table"))
            shell: "exit 1"
    """
    (lab.work / "remote").mkdir()
    (table := lab.work / "remote/table").write_text("old\n")
    os.utime(table, (1000, 1000))
    (lab.work / "batch").touch()
    assert lab.start(snakefile, "--keep-storage-local-copies").wait(DEADLINE) == 1
    assert table.read_text() == "old\n" and "Leave out --keep-storage-local-copies" in lab.log()
