"""A first run without the flag still runs when an edited one with --reuse replaces its file. It is done with the later job's bytes.
docs/reuse.md: "A program of the earlier job fails if it would read what the later job has replaced". The control gives the first run the flag."""

import os
import sys
import time

from common import cluster, lines, run

with cluster("--workers=1", "--slots=4", "--stores=1") as folder:

    def job(version, gate):
        return lines(
            [
                {
                    "id": "a",
                    "exec": {"argv": ["sh", "-c", f"printf {version} > o"], "outputs": {"o": "/r/a"}},
                },
                {"id": "gate", "after": ["a"], "exec": {"argv": ["sh", "-c", gate]}},
                {
                    "id": "b",
                    "after": ["gate"],
                    "exec": {
                        "argv": ["cp", "i", "o"],
                        "inputs": {"i": "/r/a"},
                        "outputs": {"o": f"/r/b{version}"},
                    },
                },
            ]
        )

    run(
        "submit",
        "-",
        "--name=first",
        *["--reuse"] * bool(os.environ.get("CONTROL")),
        input=job(1, f"until [ -e {folder}/go ]; do sleep 0.1; done"),
    )
    while run("fs", "get", "/r/a", "-", check=False).returncode:
        time.sleep(0.1)
    run("run", "-", "--reuse", input=job(2, "true"))
    (folder / "go").touch()
    code, got = (
        run("job", "wait", "first", check=False).returncode,
        run("fs", "get", "/r/b1", "-", check=False).stdout,
    )
print(f"the first job exits with {code}, and its result is {got!r}")
sys.exit(int(code == 0 and got != "1"))
