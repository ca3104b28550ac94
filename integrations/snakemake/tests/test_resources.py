"""A rule's resources are its task's needs."""

from conftest import DEADLINE, eventually


def test_memory_gpus_and_labels_are_passed_on_but_not_snakemakes_guess(lab):
    lab.environment["CUDA_VISIBLE_DEVICES"] = "7"
    snakefile = """
        rule all:
            input: "trained", "grown", "plain"
        rule train:
            output: "trained"
            resources: mem="500MB", gpu=1, licence=1, tablestack_resources="licence", tablestack_labels="fast"
            shell: "echo -n $CUDA_VISIBLE_DEVICES > {output}"
        rule grow:
            output: touch("grown")
            retries: 1
            resources: mem_mb=lambda wildcards, attempt: 400 * attempt
            run:
                import time
                held = b"x" * (450 << 20)
                time.sleep(600 * (resources.mem_mb < 450))
        rule plain:
            output: "plain"
            shell: "touch {output}"
    """
    assert lab.start(snakefile).wait(DEADLINE) == 0
    assert (lab.work / "trained").read_text() in ("0", "1")
    rows = lab.query("select split_part(task, '/', 1), memory_mb, outcome from attempts order by 1, 2")
    assert rows[:2] == [("grow", 400, "failed"), ("grow", 800, "done")]
    assert rows[2:] == [("plain", None, "done"), ("train", 500, "done")]
    assert "passing its 400 MB of memory" in lab.log()


def test_a_job_that_fits_no_worker_says_so(lab):
    snakefile = """
        rule large:
            output: "large"
            resources: mem_mb=5000, licence=1, tablestack_resources="licence", tablestack_labels="fast"
            shell: "touch {output}"
    """
    lab.start(snakefile)
    eventually(lambda: "it needs 5000 MB of memory, licence=1, label fast" in lab.log())
