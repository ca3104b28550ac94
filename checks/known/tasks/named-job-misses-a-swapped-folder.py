"""The input folder of a done job is replaced by `fs mv` of one that was staged earlier. The repeat exits with 0 on the old result. docs/jobs.md. The control writes the file anew."""

import os
import sys

from common import cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
with cluster("--workers=1", "--stores=1"):
    run("fs", "put", "-", "/in/x", input="monday"), run("fs", "put", "-", "/staged/x", input="tuesday")
    nightly = ["exec", "--name=nightly", "--input=i/=/in", "--output=o=/out", "sh", "-c", "cat i/* > o"]
    run(*nightly), run("fs", "rm", "--recursive", "/in")
    run("fs", "put", "-", "/in/x", input="tuesday") if CONTROL else run("fs", "mv", "/staged", "/in")
    code, out = run(*nightly, check=False).returncode, run("fs", "get", "/out", "-").stdout
print(f"the repeat exits with {code}; /out holds {out!r}")
sys.exit(int(code == 0 and out != "tuesday"))
