"""The runner, on steps that only leave marks, and the choice of steps, on the real table."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from choosing import affected, workspace_crates
from step import Step
from table import STEPS

HERE = Path(__file__).resolve().parent


def once(file):
    return f"until [ -e {file} ]; do sleep 0.01; done"


def until(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.01)


class Lab:
    def __init__(self, folder):
        self.folder, self.started = folder, []

    def start(self, steps, *arguments, side_by_side=True, before=None):
        program = f"from main import *; sys.exit(main({steps!r}, Path('steps').resolve()))"
        environment = {
            "PYTHONPATH": str(HERE),
            "SIDE_BY_SIDE": str(int(side_by_side)),
            "TIMED_LOCK": str(self.folder / "lock"),
        }
        with (self.folder / "said").open("w") as said:
            process = subprocess.Popen(
                [sys.executable, "-c", program, *arguments],
                cwd=self.folder,
                env=os.environ | environment,
                stdout=said,
                stderr=said,
                preexec_fn=before,
            )
        self.started.append(process)
        return process

    def run(self, *arguments, **options):
        """The exit code, and the marks that this run has left."""
        (self.folder / "marks").write_text("")
        return self.start(*arguments, **options).wait(120), self.read("marks").split()

    def read(self, name):
        return (self.folder / name).read_text()

    def has(self, name):
        return (self.folder / name).exists()

    def touch(self, name):
        (self.folder / name).touch()

    @contextlib.contextmanager
    def lock(self):
        (self.folder / "lock").mkdir(exist_ok=True)
        file = os.open(self.folder / "lock", os.O_RDONLY)
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
        finally:
            os.close(file)


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    for process in lab.started:
        process.terminate()
        process.wait()


def step(name, then="true", **more):
    return Step(name, f"echo {name} >>marks; {then}", **more)


CHAIN = [
    step("build"),
    step("flawed", "echo the reason >&2; [ -e fixed ] | cat; true", needs=("build",)),
    step("needing", needs=("flawed",)),
    step("later", after=("needing",)),
    step("extra", is_optional=True),
]


@pytest.mark.parametrize("side_by_side", [False, True])
def test_a_failure_stops_only_what_needs_it_and_stands_until_its_step_passes(lab, side_by_side):
    def run(*arguments):
        return lab.run(CHAIN, *arguments, side_by_side=side_by_side)

    assert run() == (1, ["build", "flawed", "later"])
    assert "the reason" in lab.read("said") and "the step flawed failed" in lab.read("said")
    assert lab.read("steps/flawed.log") == "the reason\n"
    assert run("later") == (0, ["later"])
    assert run("--failed") == (1, ["build", "flawed"])
    lab.touch("fixed")
    assert run("--failed") == (0, ["build", "flawed", "needing"])
    assert run("--failed") == (0, [])
    assert run("extra") == (0, ["extra"])


def test_a_wrong_name_or_commit_runs_nothing(lab):
    assert lab.run(CHAIN, "build", "biuld") == (2, [])
    assert "there is no step biuld" in lab.read("said")
    assert lab.run(CHAIN, "--since", "no-such-commit") == (2, [])
    assert lab.run(CHAIN, "--list", "needing") == (0, [])
    assert lab.read("said").split() == ["build", "flawed", "needing"]


def test_a_step_that_is_killed_or_lacks_its_command_fails(lab):
    assert lab.run([step("killed", "kill -9 $$")])[0] == 1
    assert lab.run([step("lacking", "no-such-command")])[0] == 1


def test_steps_run_side_by_side_on_their_cores(lab):
    first = step("first", f"touch a; {once('b')}; grep Cpus_allowed: /proc/self/status >low", cores=(0, 8))
    second = step(
        "second", f"touch b; {once('a')}; grep Cpus_allowed: /proc/self/status >high", cores=(8, 16)
    )
    assert lab.run([first, second])[0] == 0
    low, high = (int(lab.read(name).split()[1].replace(",", ""), 16) for name in ["low", "high"])
    cores = os.sched_getaffinity(0)
    assert low | high == sum(1 << core for core in cores)
    assert low & high == 0 or len(cores) == 1


def test_in_a_row_output_shows_while_its_step_runs(lab):
    steps = [step("first", f"echo so far; {once('go')}; touch ended"), step("second", "[ -e ended ]")]
    run = lab.start(steps, side_by_side=False)
    until(lambda: "so far" in lab.read("said"))
    lab.touch("go")
    assert run.wait(120) == 0


def test_a_timed_step_waits_for_the_lock_and_holds_it(lab):
    steps = [
        step("timed", f"touch began; {once('go')}", is_timed=True),
        step("other", "touch other"),
        step("last", f"touch last; {once('end')}", after=("timed",)),
    ]
    with lab.lock():
        run = lab.start(steps)
        until(lambda: "other passed" in lab.read("said"))
        assert "timed waits" in lab.read("said") and not lab.has("began")
    until(lambda: lab.has("began"))
    with pytest.raises(BlockingIOError), lab.lock():
        pass
    lab.touch("go")
    until(lambda: lab.has("last"))
    with lab.lock():
        lab.touch("end")
        assert run.wait(120) == 0


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_the_steps_and_starts_no_more_also_in_a_shells_background(lab, number):
    steps = [step("long", "sh -c 'touch began; exec sleep 999'; true"), step("next", after=("long",))]
    run = lab.start(steps, before=lambda: signal.signal(signal.SIGINT, signal.SIG_IGN))
    until(lambda: lab.has("began"))
    run.send_signal(number)
    assert run.wait(120) == 1 and lab.read("marks") == "long\n"
    assert lab.run([step("long"), step("next", after=("long",))], "--failed") == (0, ["long", "next"])


def test_what_was_not_tested_is_said_at_the_end(lab):
    assert lab.run([step("partly", 'echo "NOT TESTED: it" >>"$UNTESTED"')])[0] == 0
    assert lab.read("said").endswith("NOT TESTED: it\n")


def test_each_step_of_the_table_comes_after_those_that_it_waits_for():
    earlier = set()
    for step in STEPS:
        assert step.name not in earlier and earlier.issuperset(step.needs + step.after), step.name
        earlier.add(step.name)


def test_a_change_chooses_the_steps_that_it_can_affect(monkeypatch):
    monkeypatch.chdir(HERE.parent.parent)
    crates = workspace_crates()

    def chosen(*paths):
        return affected(STEPS, paths, crates) - {"nothing-skipped"}

    assert chosen() == set()
    assert chosen("python/tests/test_files.py") == {"lint", "python"}
    assert chosen("journal/leases.md") == {"lint", "manual"}
    assert chosen("crates/cli/tests/cluster/jobs.rs").isdisjoint({"python", "faults", "quick"})
    assert chosen("crates/os/scheduler/src/lib.rs") >= {"quick", "simulator", "python", "faults", "upgrade"}
    assert chosen("crates/db/sql/src/lib.rs").isdisjoint({"quick", "simulator"})
    assert chosen("Cargo.lock") == chosen("new/folder") >= {"build", "model", "steps", "power-cuts"}
    assert "known-issues" not in chosen("Cargo.lock")
