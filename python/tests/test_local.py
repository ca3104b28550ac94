import json
import sys
from pathlib import Path

import pytest
from helpers import is_alive, program, until

import tablestack


def test_a_missing_program_is_explained(monkeypatch):
    monkeypatch.setenv("TABLESTACK", "/nowhere/tablestack")
    with pytest.raises(tablestack.Error, match="none at /nowhere/tablestack. Install it with `cargo install"):
        tablestack.LocalCluster()


def test_a_cluster_ends_with_a_program_that_is_killed():
    source = """
        import json, os, time, tablestack
        cluster = tablestack.LocalCluster(stores=1)
        interpreter = cluster.executor().submit(os.getpid).result()
        print(json.dumps([str(cluster.folder), interpreter, *(node["pid"] for node in cluster.nodes())]))
        time.sleep(1000)
    """
    with program(source) as process:
        folder, *pids = json.loads(process.stdout.readline())
    until(lambda: not Path(folder).exists() and not any(map(is_alive, pids)))


def test_a_named_folder_keeps_jobs_and_a_bad_python_is_explained(tmp_path, monkeypatch):
    with tablestack.LocalCluster(tmp_path, stores=1) as cluster, cluster.executor("kept") as job:
        job.options(id="answer").submit(int, "42")
    monkeypatch.setattr(sys, "executable", "/nowhere/python")
    with tablestack.LocalCluster(tmp_path) as cluster:
        assert cluster.attach("kept").future("answer").result() == 42
        with pytest.raises(tablestack.TaskFailed, match="cannot use /nowhere/python.*--python"):
            cluster.executor().submit(abs, 1).result()
    with pytest.raises(tablestack.Unavailable):
        tablestack.Client(cluster.access_file, timeout=0.2)
