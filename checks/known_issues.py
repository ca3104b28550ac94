"""Runs the script of each known issue, and says whether its bug shows.

No verdict is a failure. It fails only if the lists in README.md, the scripts in known/ and
the journal's files differ.
A script has a hyphen in its name, and what the scripts share has none.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parent / "known"
ROOT = SCRIPTS.parent.parent
JOURNAL = ROOT / "journal/bugs"
SHOWS, DID_NOT_SHOW, COULD_NOT_RUN = "shows", "did not show", "could not run"
GIB = 1 << 30
# A script is stopped when it takes more than this, or when the machine has less than RESERVE of either left.
MEMORY, DISK, RESERVE = 12 * GIB, 4 * GIB, 3 * GIB
# When the first process of these namespaces ends, Linux ends the others, and drops their mounts and links. Loop devices
# go with their mounts.
APART = "setpriv --pdeathsig KILL unshare --net --pid --mount-proc --fork --kill-child".split()
# Added to a script's exit code, so that the 1 of a failure to start it does not pass for its own.
EXITS = 100
# Runs a script of Python. An exception that it does not catch, as of a missing module, would else exit with 1 too.
PYTHON = """
import os, runpy, sys, traceback
del sys.argv[0]
sys.path[0] = os.path.dirname(sys.argv[0])
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    sys.exit(2)
"""
interrupted = threading.Event()


def listed():
    """The names in the README's list, and then those in its table."""
    section = re.search(r"(?ms)^## Known issues$(.*?)(^## |\Z)", (ROOT / "README.md").read_text())
    if not section:
        sys.exit("README.md has no section on known issues")
    items = re.findall(r"(?m)^- .*", section[1])
    rows = re.findall(r"(?m)^\|(?! name \|| --- \|).*", section[1])
    worst = [name_in(item, r"- `([\w-]+)`: \S.*", "- `name`: what happens") for item in items]
    return worst + [name_in(row, r"\| `([\w-]+)` \| \S.* \|", "| `name` | what happens |") for row in rows]


def name_in(line, pattern, form):
    if not (found := re.fullmatch(pattern, line)):
        sys.exit(f"this known issue is not of the form '{form}': {line}")
    return found[1]


def known_scripts():
    return {path.stem: path for path in SCRIPTS.rglob("*-*") if path.suffix in ("", ".py") and path.is_file()}


def paired():
    """Each known issue's script, in the order of the list."""
    names, scripts = listed(), known_scripts()
    told = {path.stem for path in JOURNAL.rglob("*.md") if "**Not fixed" in path.read_text()}
    flaws = [
        f"{name} is a known issue, and has no script in checks/known" for name in names if name not in scripts
    ]
    flaws += [f"{name} has a script, and no line in README.md" for name in scripts if name not in names]
    flaws += [
        f"{name} has no file in journal/bugs that says **Not fixed**" for name in names if name not in told
    ]
    flaws += [f"{path} is of no known issue" for path in JOURNAL.glob("open/*.md") if path.stem not in names]
    flaws += [f"{name} is listed {count} times" for name, count in Counter(names).items() if count > 1]
    flaws += [
        f"{path} is not executable"
        for path in scripts.values()
        if not (path.suffix or os.access(path, os.X_OK))
    ]
    if flaws:
        sys.exit("\n".join(flaws))
    return [scripts[name] for name in names]


def free_memory():
    return int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) << 10


def used_memory():
    """Of the processes that this one can see, without the files that they map."""
    pages = 0
    for path in Path("/proc").glob("[0-9]*/statm"):
        with contextlib.suppress(OSError, ValueError):
            _, resident, shared, *_ = map(int, path.read_text().split())
            pages += resident - shared
    return pages * os.sysconf("SC_PAGE_SIZE")


def used_disk(folder):
    with contextlib.suppress(subprocess.TimeoutExpired, IndexError):
        return int(subprocess.run(["du", "-sxB1", folder], capture_output=True, timeout=10).stdout.split()[0])
    return 0


def inside(script):
    """The first process of a script's namespaces. It adopts orphans, watches the memory, and ends with the script."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for ignored_in_background in signal.SIGHUP, signal.SIGINT, signal.SIGQUIT:
        signal.signal(ignored_in_background, signal.SIG_DFL)
    child = subprocess.Popen([sys.executable, "-c", PYTHON, script] if script.endswith(".py") else [script])
    while used_memory() < MEMORY and free_memory() > RESERVE:
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == child.pid:
                if (code := os.waitstatus_to_exitcode(ended[1])) not in (0, 1, 2):
                    print(f"it ended with {f'signal {-code}' if code < 0 else code}", flush=True)
                return code if code in (0, 1) else 2
        time.sleep(0.1)
    print("it was stopped for want of memory", flush=True)
    return 2


def watch(child, folder, deadline):
    """Returns once it has ended, or else with the reason to stop it."""
    while time.monotonic() < deadline and not interrupted.is_set():
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(2)
            return None
        if used_disk(folder) > DISK or shutil.disk_usage(folder).free < RESERVE:
            return "it was stopped for want of disk"
    return "it had not ended in its time"


def run(script, log, deadline):
    """Returns the verdict, and the script's last line."""
    if time.monotonic() > deadline or interrupted.is_set():
        return COULD_NOT_RUN, "no time was left for it"
    folder = tempfile.mkdtemp(prefix="known-")
    os.chmod(folder, 0o1777)  # Some scripts act as a second user.
    variables = {
        "TMPDIR": folder,
        "PYTHON": sys.executable,
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
    }
    as_root = ["--map-root-user"] * (os.getuid() != 0)
    argv = [*APART, *as_root, sys.executable, __file__, "--inside", script]
    with log.open("w") as output:
        child = subprocess.Popen(
            argv,
            cwd=folder,
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        reason = watch(child, folder, deadline)
    finally:
        child.kill()
        remove(folder)
    with contextlib.suppress(subprocess.TimeoutExpired):
        child.wait(5)
    lines = log.read_text(errors="replace").strip().splitlines() or [""]
    verdict = {EXITS + 0: DID_NOT_SHOW, EXITS + 1: SHOWS}.get(child.returncode, COULD_NOT_RUN)
    return verdict, reason or lines[-1]


def remove(folder):
    """Processes that are being killed may write for a moment longer."""
    for _ in range(5):
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(["rm", "-rf", "--one-file-system", folder], capture_output=True, timeout=30)
        if not os.path.exists(folder):
            return
        time.sleep(1)


def parse():
    jobs = max(min(len(os.sched_getaffinity(0)) * 3 // 4, free_memory() // (4 * GIB)), 2)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("words", nargs="*", help="only the issues with one of these in their name")
    add("--jobs", type=int, default=jobs, help="scripts side by side")
    add("--limit", type=int, default=240, help="seconds for one script")
    add("--minutes", type=float, default=15, help="for them all")
    add(
        "--logs",
        type=Path,
        default=ROOT / "target/known-issues",
        help="where each script's output goes",
    )
    add("--check", action="store_true", help="only compare the list, the scripts and the journal")
    add("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def main():
    options = parse()
    if options.inside:
        os._exit(EXITS + inside(options.inside))
    os.environ["TABLESTACK"] = os.path.abspath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
    issues = known_scripts().values() if options.words else paired()
    scripts = [it for it in issues if any(word in it.stem for word in options.words or [""])]
    if options.check:
        return
    options.logs.mkdir(parents=True, exist_ok=True)
    end = time.monotonic() + 60 * options.minutes
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: interrupted.set())

    def report(script):
        began = time.monotonic()
        try:
            verdict, line = run(script, options.logs / f"{script.stem}.log", min(began + options.limit, end))
        except OSError as error:
            verdict, line = COULD_NOT_RUN, str(error)
        print(
            f"{verdict:13} {script.stem} ({time.monotonic() - began:.0f} s): {line[:240]}\n",
            end="",
            flush=True,
        )
        if verdict == COULD_NOT_RUN and (notes := os.environ.get("UNTESTED")):
            with open(notes, "a") as file:
                file.write(f"NOT TESTED: the known issue {script.stem} could not run: {line[:240]}\n")
        return verdict

    # One that crowds a core stalls whatever else is put on that core, so it runs alone.
    crowding = [script for script in scripts if "taskset" in script.read_text()]
    with ThreadPoolExecutor(options.jobs) as pool:
        counts = Counter(pool.map(report, [script for script in scripts if script not in crowding]))
    counts.update(map(report, crowding))
    print(
        f"Of {len(scripts)} known issues, {counts[SHOWS]} showed, {counts[DID_NOT_SHOW]} did not, "
        f"and {counts[COULD_NOT_RUN]} could not run. Their output is in {options.logs}."
    )
    if interrupted.is_set():
        sys.exit("it was interrupted")


if __name__ == "__main__":
    main()
