"""An equal call is refused if a dict has another order, as one made from a set has in each process; a resumed script then fails its job. C42. The control sorts the set."""

import os
import subprocess
import sys

import tablestack
from common import cluster

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = f"""
import tablestack
samples = {"sorted" if CONTROL else ""}({{"a", "b", "c", "d", "e", "f"}})
with tablestack.Client() as client:
    print(client.attach("j").options(id="x").submit(len, {{name: name + ".bam" for name in samples}}).result())
"""
with cluster("--workers=1", "--stores=1"), tablestack.Client() as client:
    job = client.executor("j")
    said = [
        subprocess.run(
            [sys.executable, "-c", PROGRAM],
            capture_output=True,
            text=True,
            env={**os.environ, "PYTHONHASHSEED": seed},
        ).stdout
        for seed in "12"
    ]
    state = job.wait().state
print(f"the two runs printed {said}; the job is {state}")
sys.exit(int((said, state) != (["6\n"] * 2, "done")))
