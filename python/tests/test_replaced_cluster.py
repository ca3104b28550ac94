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
