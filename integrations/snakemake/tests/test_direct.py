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
