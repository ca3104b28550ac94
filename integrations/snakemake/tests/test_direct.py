"""Plain `shell` rules, whose commands run without a Snakemake of their own."""

import sys

from conftest import DEADLINE, eventually

PLAIN = """
WORD = "a global"
shell.prefix("set -eu; PREFIXED=yes; ")
rule gather:
    input: parts=["deep/a b.txt", "deep/c.txt"], folder="folder", flag="flag"
    output: protected("all")
    log: "logs/all"
    shell: "cat {input.parts:q} {input.folder}/* >{output}; cat /proc/$PPID/comm >{log}"
rule part:
    output: temp("deep/{name}.txt")
    params: loud=lambda wildcards: wildcards.name.upper()
    threads: 2
    shell: "echo {WORD} {params.loud} {rule} $OMP_NUM_THREADS $PREFIXED >{output:q}"
rule folder:
    output: directory("folder"), touch("flag")
    shell: "mkdir folder; yes | head -1; echo ${{PIPESTATUS[0]}} >folder/status"
"""


def test_they_give_what_the_local_executor_gives(lab):
    assert lab.start(PLAIN).wait(DEADLINE) == 0
    assert "python" not in (lab.work / "logs/all").read_text()
    lab.run(sys.executable, "-m", "snakemake", "--cores=2", "--directory=control")
    for folder in lab.work, lab.work / "control":
        assert (folder / "all").read_text() == "a global A B part 2 yes\na global C part 2 yes\n141\n"
        assert (folder / "all").stat().st_mode & 0o222 == 0 and not (folder / "deep/c.txt").exists()


def test_a_rerun_finds_nothing_of_the_attempt_whose_worker_was_lost(lab):
    snakefile = """
    rule a:
        output: "out", directory("folder")
        shell: "echo once >>out; mkdir folder; [ -e began ] || {{ touch began; sleep 3600; }}"
    """
    snakemake = lab.start(snakefile)
    eventually((lab.work / "began").exists)
    lab.kill("worker-1")
    lab.kill("worker-2")
    lab.run("tablestack", "up", "--dir", lab.home)
    assert snakemake.wait(DEADLINE) == 0
    assert (lab.work / "out").read_text() == "once\n"


def test_a_rule_finds_as_little_of_its_old_log_folders_as_under_the_local_executor(lab):
    snakefile = """
    rule a:
        output: "out"
        log: directory("logs/flagged"), "logs/empty", "logs/full"
        shell: "mkdir -p {log[0]}; touch {log[0]}/new; find logs -mindepth 1 | sort > {output}"
    """
    for folder in lab.work, lab.work / "control":
        for name in "flagged/old", "empty", "full/old":
            (folder / "logs" / name).mkdir(parents=True)
    assert lab.start(snakefile).wait(DEADLINE) == 0
    lab.run(sys.executable, "-m", "snakemake", "--cores=1", "--directory=control")
    expected = ["logs/flagged", "logs/flagged/new", "logs/full", "logs/full/old"]
    assert [(lab.work / it).read_text().split() for it in ("out", "control/out")] == [expected, expected]


def test_a_rule_has_the_submitters_umask(lab):
    snakefile = """
        import os
        os.umask(0o077)
        rule call:
            output: "patients/calls"
            shell: "echo genotype > {output}"
    """
    assert lab.start(snakefile).wait(DEADLINE) == 0
    assert [(lab.work / it).stat().st_mode & 0o777 for it in ("patients", "patients/calls")] == [0o700, 0o600]


def test_an_output_that_is_begun_before_its_submission_returns_is_known_to_be_incomplete(lab):
    snakefile = """
        rule halves:
            output: "out"
            shell: "echo first > {output}; until [ -e go ]; do sleep 0.1; done; echo second >> {output}"
    """
    program = lab.work / "program"
    die = "until [ -s out ]; do sleep 0.1; done; kill -KILL $PPID"
    program.write_text(f'#!/bin/sh\ntablestack "$@" || exit\ncase "$*" in *submit*) {die}; esac\n')
    program.chmod(0o755)
    assert lab.start(snakefile, "--nolock", f"--tablestack-program={program}").wait(DEADLINE) == -9
    lab.run("tablestack", "job", "cancel", lab.only_job())
    eventually(lambda: lab.query("select state from tasks") == [("cancelled",)])
    (lab.work / "go").touch()
    assert lab.start(snakefile, "--rerun-incomplete").wait(DEADLINE) == 0
    assert (lab.work / "out").read_text() == "first\nsecond\n"
