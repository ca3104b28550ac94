"""What `pip install` leaves a user with, away from the repository and with no Rust in sight."""

import importlib.metadata
import subprocess
import sys
from pathlib import Path

import pytest

BIN = Path(sys.executable).parent


@pytest.fixture
def run(tmp_path):
    def run(*words, path=f"{BIN}:/usr/bin:/bin"):
        environment = {"PATH": path, "HOME": str(tmp_path), "TMPDIR": str(tmp_path)}
        ended = subprocess.run(words, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert ended.returncode == 0, ended.stderr
        return ended.stdout

    return run


def test_the_command_is_the_native_binary_of_the_same_version(run):
    installed = importlib.metadata.distribution("tablestack")
    assert BIN.resolve() / "tablestack" in [file.locate().resolve() for file in installed.files]
    with open(BIN / "tablestack", "rb") as command:
        assert command.read(4) == b"\x7fELF"
    assert run("tablestack", "--version").split()[:2] == ["tablestack", installed.version]


def test_a_local_cluster_finds_the_command_in_an_environment_that_is_not_activated(run):
    program = """
import tablestack
with tablestack.LocalCluster(interpreters=1) as cluster, cluster.executor() as executor:
    print(cluster.program, executor.submit(pow, 2, 10).result())
"""
    assert run(sys.executable, "-c", program, path="/usr/bin:/bin") == f"{BIN / 'tablestack'} 1024\n"


def test_snakemake_finds_the_plugin_of_the_wheel(run):
    files = map(str, importlib.metadata.files("tablestack"))
    assert "snakemake_executor_plugin_tablestack/__init__.py" in files
    assert "--tablestack-cluster" in run("snakemake", "--help")
