"""The mount against pjdfstest and `python -m venv`. scripts/test-slurm-engines runs this."""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mounts import mounted

SUITE = Path(os.environ["ENGINES"], "pjdfstest/tests")
# What docs/mount.md names as absent, and how many checks each script fails for that.
HARD_LINKS = {"link-00": 115, "link-02": 4, "link-03": 10, "link-06": 2, "link-07": 4, "link-09": 2}
HARD_LINKS |= {"rename-00": 30, "rename-23": 20, "unlink-00": 18}
COUNTS_OF_SUBDIRECTORIES = {"rename-24": 4}
MODES_OF_PIPES = {"open-06": 15}


@pytest.fixture
def shared(tmp_path, monkeypatch):
    program, folder = os.environ["TABLESTACK"], tmp_path / "cluster"
    monkeypatch.setenv("TABLESTACK_CLUSTER", str(folder / "access.toml"))
    shape = ["--workers=0", "--partitions=4", "--disk-reserve=16M"]
    subprocess.run([program, "up", "--dir", folder, *shape], check=True)
    (tmp_path / "shared").mkdir()
    try:
        with mounted(tmp_path / "shared", "--allow-other", "--owners"):
            yield tmp_path / "shared"
    finally:
        subprocess.run([program, "down", "--dir", folder], check=True)


def failures(folder):
    """The checks that each of pjdfstest's scripts fails in this folder."""

    def run(script):
        name = f"{script.parent.name}-{script.stem}"
        # Those of the longest paths run at the top, since the cluster's limit is on the whole path.
        (place := folder if "dirgen_max" in script.read_text() else folder / name).mkdir(exist_ok=True)
        said = subprocess.run(["sh", script], cwd=place, capture_output=True, text=True).stdout
        checks = re.findall(r"^(?:not )?ok\b.*", said, re.MULTILINE)
        assert f"1..{len(checks)}" in said, said
        return name, len(checks), [line for line in checks if line.startswith("not") and "TODO" not in line]

    folder.mkdir(exist_ok=True)
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(run, sorted(SUITE.glob("*/*.t"))))
    total = sum(count for _, count, _ in results)
    print(f"{total - sum(len(failed) for *_, failed in results)} of {total} pass in {folder}")
    return {name: failed for name, _, failed in results if failed}


@pytest.mark.skipif(not SUITE.exists(), reason="pjdfstest needs root")
def test_pjdfstest_fails_only_for_what_the_manual_names(shared, tmp_path):
    assert failures(tmp_path / "control") == {}
    failed = failures(shared)
    for name, lines in failed.items():
        print(name, *lines, sep="\n  ")
    assert {
        name: len(lines) for name, lines in failed.items()
    } == HARD_LINKS | COUNTS_OF_SUBDIRECTORIES | MODES_OF_PIPES


def test_a_virtual_environment_has_a_pip_that_runs(shared):
    subprocess.run([sys.executable, "-m", "venv", shared / "venv"], check=True)
    assert str(shared) in subprocess.check_output([shared / "venv/bin/pip", "--version"], text=True)
