"""Real workflow engines on Slurm's commands. scripts/test-slurm-engines installs them and runs this."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest
from mounts import mounted

HERE = Path(__file__).resolve().parent
ENGINES = Path(os.environ["ENGINES"])
TOTAL = sum(range(6001))
DEADLINE = 600
OPENED = ["lang", "io", "nio", "net", "util", "util.concurrent.locks", "util.concurrent.atomic", "util.regex"]
NEXTFLOW = [
    "java",
    *(f"--add-opens=java.base/java.{package}=ALL-UNNAMED" for package in OPENED),
    "--add-opens=java.base/sun.nio.fs=ALL-UNNAMED",
    *("-cp", f"{ENGINES}/nextflow/*", "nextflow.cli.Launcher", "run", HERE / "main.nf", "-ansi-log", "false"),
]


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True, timeout=DEADLINE)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def tablestack(*arguments):
    return run(os.environ["TABLESTACK"], *arguments)


def states():
    return Counter(run("sacct", "-nP", "-S", "now-1day", "-o", "State").split())


def eventually(holds):
    deadline = time.monotonic() + DEADLINE
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def total():
    return int(Path("total").read_text())


@pytest.fixture(autouse=True, params=["local_disk", "two_mounts"])
def cluster(request, tmp_path, monkeypatch):
    """With two mounts, the workers have a mount namespace of their own, with another mount at the same path."""
    folder, shared = tmp_path / "cluster", tmp_path / "shared"
    shared.mkdir()
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("NXF_OFFLINE", "true")
    monkeypatch.setenv("TABLESTACK_CLUSTER", str(folder / "access.toml"))
    for commands in [tmp_path / "bin", ENGINES / "toil/bin"]:
        monkeypatch.setenv("PATH", str(commands), prepend=":")
    tablestack("slurm-commands", tmp_path / "bin")
    shape = ["--workers=2", "--slots=4", "--partitions=4", "--disk-reserve=16M"]
    run("unshare", "--mount", os.environ["TABLESTACK"], "up", "--dir", folder, *shape)
    with contextlib.ExitStack() as undo:
        undo.callback(tablestack, "down", "--dir", folder)
        if request.param == "two_mounts":
            node = json.loads((folder / "nodes.json").read_text())[0]
            undo.enter_context(mounted(shared, under=["nsenter", "--mount", f"--target={node['pid']}"]))
            undo.enter_context(mounted(shared))
        (shared / "work").mkdir()
        undo.enter_context(contextlib.chdir(shared / "work"))
        yield folder


def configure_nextflow(*more):
    lines = ["process.executor = 'slurm'", "executor.pollInterval = '300ms'", *more]
    Path("nextflow.config").write_text("\n".join(lines))


def test_nextflow_scatters_retries_and_resumes():
    configure_nextflow("process.queue = 'short'")
    run(*NEXTFLOW)
    assert total() == TOTAL
    eventually(lambda: states() == {"COMPLETED": 8, "FAILED": 1})
    assert run(*NEXTFLOW, "-resume").count("Cached process") == 8
    assert states().total() == 9


def test_nextflow_submits_arrays():
    configure_nextflow("process { withName: sum { array = 3 } }")
    run(*NEXTFLOW)
    assert total() == TOTAL
    assert run("sacct", "-nP", "-S", "now-1day", "-o", "JobID").count("_") == 6


def test_ctrl_c_in_nextflow_cancels_its_jobs():
    configure_nextflow()
    Path("failed").touch()
    default_signal = ["env", "--default-signal=INT"]
    with subprocess.Popen([*default_signal, *NEXTFLOW, "--sleep", "900"]) as nextflow:
        try:
            eventually(lambda: states() == {"COMPLETED": 1, "RUNNING": 4, "PENDING": 2})
        finally:
            nextflow.send_signal(signal.SIGINT)
    eventually(lambda: states() == {"COMPLETED": 1, "CANCELLED": 6})
    assert run(*NEXTFLOW, "-resume").count("Cached process") == 1
    assert total() == TOTAL


def test_nextflow_outlives_a_worker_and_a_store(cluster):
    configure_nextflow("executor.queueStatInterval = '2s'", "executor.exitReadTimeout = '5s'")
    Path("failed").touch()
    with subprocess.Popen([*NEXTFLOW, "--sleep", "5"]) as nextflow:
        eventually(lambda: states()["RUNNING"] == 4)
        for node in json.loads((cluster / "nodes.json").read_text()):
            if node["name"] in ["store-1", "worker-1"]:
                os.kill(node["pid"], signal.SIGKILL)
    assert nextflow.returncode == 0
    assert total() == TOTAL
    assert states()["NODE_FAIL"] >= 1


@pytest.mark.parametrize("status_command", ["sacct", "squeue"])
def test_snakemake(status_command):
    run(
        *(ENGINES / "snakemake/bin/snakemake", "--snakefile", HERE / "Snakefile", "--executor=slurm"),
        *("--jobs=8", "--slurm-init-seconds-before-status-checks=2", "--seconds-between-status-checks=1"),
        *("--retries=1", f"--slurm-status-command={status_command}"),
    )
    assert total() == TOTAL
    assert states() == {"COMPLETED": 7, "FAILED": 1}


def test_cromwell():
    jar = ENGINES / "cromwell/share/cromwell/cromwell.jar"
    if not jar.exists():
        pytest.skip("Cromwell is not installed")
    run("java", f"-Dconfig.file={HERE}/cromwell.conf", "-jar", jar, "run", HERE / "sum.wdl", "-m", "run.json")
    assert json.loads(Path("run.json").read_text())["outputs"] == {"sums.total": TOTAL}
    eventually(lambda: states() == {"COMPLETED": 7})


def test_toil():
    run("toil-cwl-runner", "--batchSystem=slurm", "--jobStore=store", "--retryCount=0", HERE / "sum.cwl")
    assert total() == TOTAL
    assert states()["COMPLETED"] >= 7 and set(states()) == {"COMPLETED"}
