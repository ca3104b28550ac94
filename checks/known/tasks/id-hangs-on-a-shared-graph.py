"""submit with an id never returns if an argument is a small graph whose nodes are shared (40 bubbles). C42. The control has no id."""

import os
import subprocess
import sys

from common import cluster

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = f"""
import tablestack
node = {{"base": "end", "next": []}}
for _ in range(40):
    node = {{"base": "N", "next": [{{"base": base, "next": [node]}} for base in "AC"]}}
with tablestack.Client() as client:
    print(client.executor("j").options(id={None if CONTROL else "x"!r}).submit(len, node).result())
"""
with cluster("--workers=1", "--stores=1"):
    try:
        said = subprocess.run(
            [sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=30, check=True
        ).stdout
    except subprocess.TimeoutExpired:
        said = "nothing in 30 s"
print("the program printed", said.strip())
sys.exit(int(said != "2\n"))
