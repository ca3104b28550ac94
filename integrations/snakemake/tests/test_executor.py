"""How the plugin submits, follows and cancels jobs."""

import os
import signal
import subprocess
from pathlib import Path

from conftest import DEADLINE, eventually

ALIGN = Path(__file__).parents[3] / "examples" / "align"


def test_the_alignments_equal_the_serial_runs_though_a_worker_and_a_store_are_killed(lab):
    lab.run(ALIGN / "make-data", "data")
    lab.run(ALIGN / "serial", "data")
    # An alignment takes a moment, so each is held back once it has written its output.
    aligning = "-ax sr -o {output} {input}"
    held = f"{aligning}; touch held; until [ -e go ]; do sleep 0.1; done"
    snakemake = lab.start((ALIGN / "Snakefile").read_text().replace(aligning, held), "--directory", "data")
    eventually((lab.work / "data/held").exists)
    [(worker,), *_] = lab.query("select worker from leases where task like 'align/%'")
    lab.kill(worker.split("/")[0])
    lab.kill("store-1")
    (lab.work / "data/go").touch()
    assert snakemake.wait(DEADLINE) == 0
    assert "the same" in lab.run(ALIGN / "compare", "data/serial.bam", "data/aligned.bam")
    assert lab.query("select state, count(*) from tasks group by state") == [("done", 18)]


def test_threads_are_slots_and_variables_and_groups_arrive(lab):
    lab.environment["GREETING"] = "it's $me"
    snakefile = """
        envvars: "GREETING"
        rule all:
            input: "wide", "second"
        rule wide:
            output: "wide"
            threads: 2
            shell: 'echo "$GREETING" > {output}'
        rule first:
            output: "first"
            group: "pair"
            shell: "echo one > {output}"
        rule second:
            input: "first"
            output: "second"
            group: "pair"
            run: shell("cp {input} {output}")
    """
    assert lab.start(snakefile).wait(DEADLINE) == 0
    assert [(lab.work / name).read_text() for name in ("wide", "second")] == ["it's $me\n", "one\n"]
    assert lab.query("select id like 'wide/%', slots from tasks order by slots") == [(False, 1), (True, 2)]


def test_a_failure_is_reported_with_what_it_printed_and_is_retried_by_snakemake(lab):
    snakefile = """
        rule all:
            input: "good", "bad"
        rule good:
            output: "good"
            shell: "touch {output}"
        rule bad:
            output: "bad"
            shell: "touch {output}; echo no reads in sample $((6 * 7)) >&2; exit 3"
    """
    assert lab.start(snakefile, "--keep-going", "--retries=1").wait(DEADLINE) == 1
    assert "Error in rule bad" in lab.log() and "no reads in sample 42" in lab.log()
    assert (lab.work / "good").exists() and not (lab.work / "bad").exists()
    assert lab.query("select state from tasks order by state") == [("done",), ("failed",), ("failed",)]


ENDLESS = """
    rule all:
        input: "endless", "too-wide"
    rule endless:
        output: "endless"
        shell: "exec 9> lock; flock 9; touch started; sleep 3600"
    rule too_wide:
        output: "too-wide"
        threads: 5
        shell: "touch {output}"
"""


def test_ctrl_c_cancels_what_waits_and_ends_what_runs(lab):
    snakemake = lab.start(ENDLESS)
    eventually((lab.work / "started").exists)
    eventually(lambda: "waits for a worker with as many slots" in lab.log())
    os.killpg(snakemake.pid, signal.SIGINT)
    assert snakemake.wait(DEADLINE) != 0
    assert lab.query("select state from tasks") == [("cancelled",), ("cancelled",)]
    lab.run("flock", "lock", "true")


def test_a_job_that_an_operator_cancels_fails_the_workflow(lab):
    snakemake = lab.start(ENDLESS)
    eventually((lab.work / "started").exists)
    lab.run("tablestack", "job", "cancel", lab.only_job())
    assert snakemake.wait(DEADLINE) == 1
    assert "was cancelled" in lab.log()


def with_queries_that(lab, misbehave):
    """A flag for a `tablestack` that runs this shell command in place of a query, while the file `trouble` is there."""
    program = lab.work / "program"
    program.write_text(
        f'#!/bin/sh\ncase "$*" in *sql) [ -e trouble ] && {{ {misbehave}; }}; esac\nexec tablestack "$@"\n'
    )
    program.chmod(0o755)
    return f"--tablestack-program={program}"


def test_a_workflow_outlasts_queries_that_are_refused(lab):
    snakefile = """
        rule wide:
            output: "out"
            threads: 2
            shell: "echo once >> starts; touch {output}"
    """
    (lab.work / "trouble").touch()
    snakemake = lab.start(snakefile, with_queries_that(lab, "echo too many sessions >&2; exit 1"))
    eventually(
        lambda: lab.log().count("too many sessions; trying again") >= 2 or snakemake.poll() is not None
    )
    (lab.work / "trouble").unlink()
    assert snakemake.wait(DEADLINE) == 0
    assert (lab.work / "starts").read_text() == "once\n"


def test_a_workflow_that_gives_up_leaves_no_rule_running(lab):
    snakemake = lab.start(ENDLESS, with_queries_that(lab, "echo nonsense; exit 0"))
    eventually((lab.work / "started").exists)
    eventually(lambda: "waits for a worker with as many slots" in lab.log())
    (lab.work / "trouble").touch()
    assert snakemake.wait(DEADLINE) == 1
    assert lab.query("select state from tasks") == [("cancelled",), ("cancelled",)]


def test_a_job_that_waits_in_a_workers_reserve_has_not_failed(lab):
    snakefile = """
        rule slow:
            output: "out"
            shell: "until [ -e go ]; do sleep 0.1; done; touch {output}"
    """
    answers = lab.work / "answers"
    answers.touch()
    (lab.work / "trouble").touch()
    # A real reservation lasts for 400 ms at most, so a query meets one only by luck.
    reserve = 'tablestack "$@" > answer || exit; sed s/running/reserved/ answer | tee -a answers; exit'
    snakemake = lab.start(snakefile, with_queries_that(lab, reserve))
    eventually(lambda: answers.read_text().count("reserved") >= 2 or snakemake.poll() is not None)
    (lab.work / "go").touch()
    assert snakemake.wait(DEADLINE) == 0


def test_jobs_are_submitted_all_at_once_only_if_none_must_wait_for_another(lab):
    snakefile = """
        rule second:
            input: "first"
            output: "second"
            shell: "cp {input} {output}"
        rule first:
            output: "first"
            shell: "echo one > {output}"
    """
    at_once = ["--immediate-submit", "--notemp"]
    assert lab.start(snakefile, *at_once).wait(DEADLINE) == 1
    assert "rule second would not wait for rule first" in lab.log()
    assert lab.query("select count(*) from tasks") == [(0,)]
    assert lab.start(snakefile, *at_once, "--groups", "first=both", "second=both").wait(DEADLINE) == 0
    lab.run("tablestack", "job", "wait", lab.only_job())
    assert (lab.work / "second").read_text() == "one\n"


def test_a_later_attempt_may_replace_the_protected_output_of_an_earlier_one(lab):
    snakefile = """
        rule index:
            input: "aligned"
            output: "index"
            group: "sample"
            shell: "if mkdir once; then sleep 3600; fi; cp {input} {output}"
        rule align:
            output: protected("aligned")
            group: "sample"
            shell: "echo reads > {output}"
    """
    # Root may write any file.
    as_user = ["unshare", "--user", "--map-user=1000", "--map-group=1000"] * (os.getuid() == 0)
    for name in "worker-1", "worker-2":
        lab.kill(name)

    def start_worker():
        lab.started.append(subprocess.Popen([*as_user, "tablestack", "worker"], env=lab.environment))
        return lab.started[-1]

    first, snakemake = start_worker(), lab.start(snakefile)
    eventually((lab.work / "once").exists)
    first.kill()
    start_worker()
    assert snakemake.wait(DEADLINE) == 0
    assert (lab.work / "index").read_text() == "reads\n"


def test_a_job_that_is_removed_once_it_is_done_keeps_its_outputs(lab):
    snakefile = """
        rule only:
            output: "result"
            shell: "touch began; until [ -e go ]; do sleep 0.1; done; echo made > {output}"
    """
    snakemake = lab.start(snakefile)
    eventually((lab.work / "began").exists)
    job = lab.only_job()
    snakemake.send_signal(signal.SIGSTOP)
    (lab.work / "go").touch()
    lab.run("tablestack", "job", "wait", job)
    lab.run("tablestack", "job", "rm", job)
    eventually(lambda: lab.query("select count(*) from tasks") == [(0,)])
    snakemake.send_signal(signal.SIGCONT)
    assert snakemake.wait(DEADLINE) == 0
    assert (lab.work / "result").read_text() == "made\n"
    assert lab.query("select count(*) from files") == [(0,)]
