"""Runs steps, and reports each one's outcome and time. A step that fails stops only those that need it."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import machine
from step import Step

PASSED, FAILED, NOT_RUN = "passed", "FAILED", "NOT RUN"
# The share of their time beyond which a timed step's cores count as busy.
BUSY = 0.9


def failed_before(folder: Path) -> set[str]:
    return {path.stem for path in folder.glob("*.failed")}


class Running:
    """A step's process. It leads a group, so that a signal can be sent to all that it starts."""

    def __init__(self, step: Step, log: Path, cores: list[int], environment: dict[str, str]) -> None:
        def enter() -> None:
            os.setpgrp()
            os.sched_setaffinity(0, cores)

        self.step, self.cores = step, cores
        self.began, self.ticks = time.monotonic(), machine.ticks(cores)
        with log.open("wb") as output:
            self.process = subprocess.Popen(
                ["bash", "-euo", "pipefail", "-c", step.command],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=environment,
                preexec_fn=enter,
            )
        self.output = log.open("rb")
        self.cpu_seconds = 0.0

    def has_ended(self) -> bool:
        ended, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        if ended:
            self.process.returncode = os.waitstatus_to_exitcode(status)
            self.cpu_seconds = usage.ru_utime + usage.ru_stime
        return bool(ended)

    def show_output(self) -> None:
        sys.stdout.buffer.write(self.output.read())
        sys.stdout.buffer.flush()

    def busy_share(self) -> float:
        idle, total = (now - then for now, then in zip(machine.ticks(self.cores), self.ticks))
        return 1 - idle / total if total else 0


class Run:
    def __init__(self, steps: list[Step], folder: Path, side_by_side: bool) -> None:
        self.folder, self.side_by_side = folder, side_by_side
        self.names = [step.name for step in steps]
        self.waiting = list(steps)
        self.running: list[Running] = []
        self.outcomes: dict[str, str] = {}
        self.rows: list[str] = []
        self.notes: list[str] = []
        self.lock, self.locked_out = machine.Lock(), set[str]()
        self.began, self.is_interrupted = time.monotonic(), False

    def run(self) -> bool:
        """Whether all steps have passed."""
        self.folder.mkdir(parents=True, exist_ok=True)
        # A step counts as failed until it has passed, so also if the run is killed.
        for name in self.names:
            (self.folder / f"{name}.failed").touch()
        # A shell has its background commands ignore the first two, and tests of Ctrl-C would inherit that.
        for number in signal.SIGINT, signal.SIGQUIT, signal.SIGTERM:
            signal.signal(number, self.interrupt)
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
            signal.signal(signal.SIGHUP, self.interrupt)
        while self.waiting or self.running:
            for step in list(self.waiting):
                self.consider(step)
            time.sleep(0.05)
            for running in list(self.running):
                if running.has_ended():
                    self.finish(running)
                elif not self.side_by_side:
                    running.show_output()
        return self.report()

    def interrupt(self, number: int, _: object) -> None:
        self.is_interrupted = True
        for running in self.running:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(running.process.pid, number)

    def consider(self, step: Step) -> None:
        if self.is_interrupted or any(self.outcomes.get(name, PASSED) != PASSED for name in step.needs):
            self.waiting.remove(step)
            self.outcomes[step.name] = NOT_RUN
            self.rows.append(f"{step.name:16} {NOT_RUN}")
            return
        if any(name in self.names and name not in self.outcomes for name in step.needs + step.after):
            return
        if self.running and not self.side_by_side:
            return
        if step.is_timed and not self.lock.try_take():
            if step.name not in self.locked_out:
                self.locked_out.add(step.name)
                say(f"{step.name} waits for another run's lock on {machine.LOCK}")
            return
        say(f"{step.name} begins at {time.monotonic() - self.began:.0f} s")
        cores = machine.share(step.cores) if self.side_by_side else machine.CORES
        self.untested(step.name).write_text("")
        environment = os.environ | {
            "UNTESTED": str(self.untested(step.name)),
            "SIDE_BY_SIDE": str(int(self.side_by_side)),
        }
        if step.is_timed:
            environment["HAS_TIMED_LOCK"] = "1"
        self.waiting.remove(step)
        self.running.append(Running(step, self.log(step.name), cores, environment))

    def finish(self, running: Running) -> None:
        self.running.remove(running)
        name, took = running.step.name, time.monotonic() - running.began
        outcome = self.outcomes[name] = PASSED if running.process.returncode == 0 else FAILED
        if outcome == PASSED:
            (self.folder / f"{name}.failed").unlink(missing_ok=True)
        if self.side_by_side:
            say(f"the output of {name}")
        running.show_output()
        running.output.close()
        say(f"{name} {outcome} after {took:.0f} s")
        began = running.began - self.began
        self.rows.append(f"{name:16} {outcome:7} {began:7.0f} {took:7.0f} {running.cpu_seconds:7.0f}")
        self.notes += sorted(set(self.untested(name).read_text(errors="replace").splitlines()))
        if running.step.is_timed and (share := running.busy_share()) > BUSY:
            self.notes.append(f"BUSY: {name} judges time, and its cores were in use {share:.0%} of the time")
        if not any(other.step.is_timed for other in self.running):
            self.lock.release()

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def untested(self, name: str) -> Path:
        """A test that this machine cannot run in full notes that here. The notes come last, where they are seen."""
        return self.folder / f"{name}.untested"

    def report(self) -> bool:
        print(f"\n{'step':16} {'outcome':7} {'began':>7} {'took':>7} {'CPU':>7}", *self.rows, sep="\n")
        print(f"{time.monotonic() - self.began:.0f} s in all, on {len(machine.CORES)} cores.", end=" ")
        print("Times are in seconds. CPU time leaves out nodes that ran in the background.")
        for note in self.notes:
            print(note)
        for name, outcome in self.outcomes.items():
            if outcome == FAILED:
                print(f"error: the step {name} failed. Its output is in {self.log(name)}")
        has_passed = all(outcome == PASSED for outcome in self.outcomes.values())
        if not has_passed:
            print("After a fix, `scripts/test --failed` runs the steps that have not passed.")
        return has_passed


def say(news: str) -> None:
    print("===", news, flush=True)
