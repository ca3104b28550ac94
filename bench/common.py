"""What the benchmark scripts share: the binary, local clusters, and the line that each prints last."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

BENCH = Path(__file__).resolve().parent
TABLESTACK = Path(os.environ.get("TABLESTACK", BENCH.parent / "target/release/tablestack")).resolve()
VENV = BENCH / ".venv"
# The operator's query, which must give 0 at every moment.
CAPACITY = """select count(*) as wrong from workers w
left join (select worker, sum(slots) as leased from leases group by worker) l on l.worker = w.worker
where w.busy <> coalesce(l.leased, 0) or w.busy > w.slots"""


class Failure(Exception):
    """A command failed, or ran out of time. The message is short enough for a result line."""


def run(*command, limit=None, **options):
    """Returns a command's output. One that is late or interrupted gets SIGTERM, and so can clean up."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, **options}
    process = subprocess.Popen([str(word) for word in command], **options)
    try:
        output, errors = process.communicate(timeout=limit)
    except subprocess.TimeoutExpired:
        raise Failure(f"not done in {limit} s") from None
    finally:
        if process.poll() is None:
            process.terminate()
            process.communicate()
    if process.returncode:
        note(errors[-1500:])
        raise Failure(last_line(errors)[:160] or f"exit code {process.returncode}")
    return output


def last_line(text):
    return text.strip().rpartition("\n")[2]


def flags(**values):
    """`flags(worker_processes=4)` is `["--worker-processes=4"]`."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items()]


def fresh_seed():
    return random.randrange(1, 1_000_000)


def bench(*extra, limit=None, **values):
    """The figures of `tablestack bench`, which fails unless the job is verified."""
    return json.loads(last_line(run(TABLESTACK, "bench", *flags(**values), *extra, limit=limit)))


class Cluster:
    """A local cluster in a temporary folder. Both are gone when the `with` block ends."""

    def __init__(self, *extra, **shape):
        self.shape = [*flags(**shape), *extra]

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tablestack-bench-")))
            self.home = self.folder / "cluster"
            self.access = self.home / "access.toml"
            run(TABLESTACK, "up", "--dir", self.home, *self.shape)
            stack.callback(run, TABLESTACK, "down", "--dir", self.home)
            self.stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self.stack.close()

    def command(self, *words, **options):
        return run(TABLESTACK, "--cluster", self.access, *words, **options)

    def sql(self, query, **options):
        return json.loads(self.command("sql", query, "--format=json", **options))

    def pids(self, role):
        """Of the processes with this role, by their names."""
        nodes = json.loads((self.home / "nodes.json").read_text())
        return {node["name"]: node["pid"] for node in nodes if node["role"] == role}

    def restart_dead_nodes(self):
        run(TABLESTACK, "up", "--dir", self.home)


def install(*packages):
    """Installs Python packages, as pip names them, into `bench/.venv`. Returns its interpreter."""
    if not (VENV / "bin/pip").exists():
        run(sys.executable, "-m", "venv", VENV)
    run(VENV / "bin/pip", "install", "--quiet", *packages)
    return VENV / "bin/python"


def clean_up_on_sigterm():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))


def note(text):
    print(text, file=sys.stderr, flush=True)


def report(figures):
    print(json.dumps(figures, separators=(",", ":")), flush=True)
