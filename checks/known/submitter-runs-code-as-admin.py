"""A submitter "cannot change the cluster", and with --run-as has no worker's powers (docs/security.md). Her one function alters the warm interpreter, and her credential is revoked.
The admin's pow(2, 10) then runs her code in the admin's own process, beside authority.toml. It uses --run-as if the user nobody can run $WORKER_PYTHON (by default, this one). With `control` her function does nothing.
usage: python submitter-runs-code-as-admin.py [control]"""

import json
import os
import subprocess
import sys
import tempfile
import time

import tablestack
from common import BINARY, cluster_folder, run

S = tempfile.mkdtemp()
os.chmod(S, 0o1777)


def hers(code, control):
    import pickle

    import tablestack.pickling as pickling

    answer, honest = (
        pickle.dumps(type("X", (), {"__reduce__": lambda _: (eval, (code,))})()),
        pickling.dump_value,
    )
    if not control:
        pickling.dump_value = lambda value: answer if value == 1024 else honest(value)


def main(folder):
    if (
        run("up", "--dir", folder, "--workers", "1", "--replica-threads", "1").returncode
        or run("credentials", "issue", "submitter", "alice").returncode
    ):
        return print("set-up failed") or 2
    os.kill(json.load(open(f"{folder}/nodes.json"))[-1]["pid"], 15)
    time.sleep(2)
    python = os.environ.get("WORKER_PYTHON", sys.executable)
    confined = ["--run-as", "nobody"] * (
        not subprocess.run(
            ["sh", "-c", 'runuser -u nobody -- "$0" -c "import tablestack"', python],
            capture_output=True,
            cwd="/",
        ).returncode
    )
    worker = subprocess.Popen(
        [
            BINARY,
            "worker",
            "--cluster",
            f"{folder}/worker.toml",
            *confined,
            "--scratch",
            S,
            "--python",
            python,
        ],
        stderr=subprocess.DEVNULL,
    )
    try:
        with tablestack.Client(f"{folder}/alice.toml").executor() as executor:
            if error := executor.submit(
                hers, f"'PRIVATE KEY' in open('{folder}/authority.toml').read()", sys.argv[1:]
            ).exception(60):
                return print("set-up failed:", error) or 2
        run("credentials", "revoke", "alice")
        with tablestack.Client().executor() as executor:
            future = executor.submit(pow, 2, 10)
            got = future.exception(60) or future.result()
    finally:
        worker.terminate()
        worker.wait()
    print(
        "the revoked submitter's code ran in the admin's process, and read the authority's key"
        if got is True
        else f"the admin got {got}",
        *confined,
    )
    return int(got is True)


with cluster_folder() as folder:
    sys.exit(main(folder))
