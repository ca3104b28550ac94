"""One refused status query must not end a workflow and leave its rules running, so that the next run has a rule twice at once.
PYTHON needs snakemake, the plugin and psycopg. CONTROL=1 leaves the SQL sessions free."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg
from common import BINARY, CONTROL, conclude

SNAKEFILE = """
rule slow:
    output: "out"
    shell: "echo $$ >> starts; for n in $(seq 25); do echo $$ >> out; sleep 1; done"
"""


def main():
    program = BINARY
    with tempfile.TemporaryDirectory() as folder:
        here, sessions, first = Path(folder), [], None
        (here / "Snakefile").write_text(SNAKEFILE)
        variables = {"TABLESTACK_CLUSTER": f"{folder}/cluster/access.toml", "XDG_CACHE_HOME": folder}
        options = {"cwd": folder, "env": os.environ | variables, "text": True}
        run = lambda *words: (
            subprocess.run([program, *words], check=True, capture_output=True, **options).stdout
        )
        snakemake = [
            sys.executable,
            "-m",
            "snakemake",
            "--executor=tablestack",
            "-j2",
            "--tablestack-program",
            program,
        ]
        snakemake += ["--tablestack-cluster=cluster/alice.toml", "--rerun-incomplete"]
        run("up", "--dir=cluster", "--stores=1", "--workers=1", "--partitions=2")
        try:
            run("credentials", "issue", "submitter", "alice"), run("credentials", "issue", "observer", "bob")
            first = subprocess.Popen(
                snakemake, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options
            )
            assert any(time.sleep(0.2) or (here / "starts").exists() for _ in range(200)), (
                "the rule did not start"
            )
            url = run("--cluster=cluster/bob.toml", "sql", "--url").strip()
            for _ in range(0 if CONTROL else 110):  # For a few seconds, an observer has all the sessions.
                with contextlib.suppress(psycopg.OperationalError):
                    sessions.append(psycopg.connect(url))
            time.sleep(4)
            [session.close() for session in sessions]
            if (code := first.wait(60)) == 0:
                return False, "the workflow waited, and ended well"
            again = subprocess.run(snakemake, capture_output=True, timeout=60, **options).returncode
            lines = (here / "out").read_text().split()
            return len(set(lines)) > 1, (
                f"Snakemake exited with {code}; run again it exited with {again}, "
                f"and the output has {len(lines)} lines, not 25, from {len(set(lines))} processes"
            )
        finally:
            first and first.kill()
            run("down", "--dir=cluster")


if __name__ == "__main__":
    conclude(*main())
