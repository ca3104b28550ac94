"""Two different calls under one id, which differ in a future or a global, share the first result without an error. docs/python.md `id`. The control passes the values."""

import os
import sys

import tablestack
from common import cluster

CONTROL = bool(os.environ.get("CONTROL"))
with cluster("--workers=1", "--stores=1"), tablestack.Client() as client:
    job, got = client.executor("j"), []
    try:
        for n in (1, 2):
            got.append(job.options(id="x").submit(str, n if CONTROL else job.submit(abs, n)).result())
    except ValueError:
        got.append("refused")
    try:
        for n in (1, 2):
            got.append(job.options(id="y").submit(*((str, n) if CONTROL else (lambda: str(n),))).result())
    except ValueError:
        got.append("refused")
    state = job.wait().state
print(f"results {got}; the job is {state}")
sys.exit(int("1" in got[1::2]))
