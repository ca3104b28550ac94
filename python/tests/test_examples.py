"""`docs/python.md`, and `examples/align` with the real `minimap2` and `samtools`."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from helpers import kill, program, scalar, until

import tablestack

REPOSITORY = Path(__file__).parents[2]
ALIGN = REPOSITORY / "examples/align"


def test_the_examples_of_the_guide():
    examples = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.DOTALL)
    with program("\n".join(examples) + "print('the end')") as process:
        assert process.communicate() == ("the end\n", "")


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("align")
    subprocess.run([ALIGN / "make-data", folder], check=True)
    subprocess.run([ALIGN / "serial", folder], check=True)
    return folder


def start_pipeline(cluster, data):
    (data / "aligned.bam").unlink(missing_ok=True)
    environment = {**os.environ, "TABLESTACK_CLUSTER": str(cluster.access_file)}
    return subprocess.Popen([sys.executable, ALIGN / "pipeline.py", data], env=environment)


def assert_same_as_serial(pipeline, data):
    assert pipeline.wait() == 0
    said = subprocess.check_output([ALIGN / "compare", data / "serial.bam", data / "aligned.bam"], text=True)
    assert said == "the same 20000 alignments\n"


def test_the_alignments_equal_those_of_a_serial_run(cluster, data):
    assert_same_as_serial(start_pipeline(cluster, data), data)


def test_they_are_the_same_when_a_worker_and_a_store_are_killed_on_the_way(data, tmp_path, monkeypatch):
    # The first worker's `minimap2` does its work and then lingers, so the deaths fall inside the job.
    script = f'#!/bin/sh\nPATH=${{PATH#*:}}\nminimap2 "$@"\ntouch {tmp_path}/lingering\nsleep 600\n'
    (tmp_path / "minimap2").write_text(script)
    (tmp_path / "minimap2").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with tablestack.LocalCluster(slots=3) as cluster:
        monkeypatch.undo()
        pipeline = start_pipeline(cluster, data)
        until(lambda: (tmp_path / "lingering").exists() or pipeline.poll() is not None)
        leader = "select leader from partitions join tasks using (partition_id) where tasks.state = 'running'"
        for victim in [scalar(cluster, leader), "worker-1"]:
            kill(cluster, victim)
        cluster.revive()
        assert_same_as_serial(pipeline, data)
        assert scalar(cluster, "select max(attempts) from tasks") > 1
