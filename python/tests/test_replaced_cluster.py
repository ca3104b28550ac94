import shutil
import subprocess

import pytest

import tablestack
from tablestack.local import find_program


def test_a_client_does_not_query_the_cluster_that_has_taken_its_own_ones_place(tmp_path):
    def run(*arguments):
        subprocess.run([find_program(), *arguments], check=True, capture_output=True)

    with tablestack.LocalCluster(tmp_path, stores=1, workers=0, partitions=1) as old:
        assert old.query("select 1").num_rows == 1
        run("down", f"--dir={tmp_path}")
        shutil.rmtree(tmp_path / "store-1")
        (tmp_path / "store-1.bootstrapped").unlink()
        run(
            "store",
            f"--config={tmp_path}/store.toml",
            "--node=1",
            f"--data={tmp_path}/store-1",
            "--bootstrap",
        )
        run("up", f"--dir={tmp_path}")
        with pytest.raises(tablestack.Unavailable, match="another cluster has taken its place"):
            old.query("select 1")


def test_a_client_that_connects_before_its_cluster_has_formed_is_bound_by_its_first_query(tmp_path):
    def run(*arguments):
        subprocess.run([find_program(), *arguments], check=True, capture_output=True)

    def store(node):
        return [
            "store",
            f"--config={tmp_path}/store.toml",
            f"--node={node}",
            f"--data={tmp_path}/store-{node}",
        ]

    def begin_anew():
        run("down", f"--dir={tmp_path}")
        for node in 1, 2, 3:
            shutil.rmtree(tmp_path / f"store-{node}")
            (tmp_path / f"store-{node}.bootstrapped").unlink()
            run(*store(node), "--bootstrap")

    with tablestack.LocalCluster(tmp_path, stores=3, workers=0, partitions=1) as local:
        begin_anew()
        with subprocess.Popen([find_program(), *store(1)]) as alone:
            try:
                early = tablestack.Client(local.access_file, timeout=10)
            finally:
                alone.terminate()
        run("up", f"--dir={tmp_path}")
        assert early.query("select 1").num_rows == 1
        begin_anew()
        with subprocess.Popen([find_program(), *store(1)]) as alone:
            try:
                with pytest.raises(tablestack.Unavailable, match="has not formed"):
                    early.query("select 1")
            finally:
                alone.terminate()
        run("up", f"--dir={tmp_path}")
        with pytest.raises(tablestack.Unavailable, match="another cluster has taken its place"):
            early.query("select 1")
