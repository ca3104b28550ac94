"""`tablestack sql` prints each row once, or fails. Here its output is a pipe that does not block, as after ssh or Node.js has
shared it, and the reader is three seconds late. With `control` the pipe blocks."""

import os
import shutil
import subprocess
import sys
import tempfile
import time

from common import BINARY

folder = tempfile.mkdtemp()
os.environ["TABLESTACK_CLUSTER"] = f"{folder}/access.toml"
run = lambda command, text="": subprocess.run(
    [BINARY, *command.split()], input=text, capture_output=True, text=True
).stdout.strip()
try:
    run(f"up --dir {folder} --workers 0 --replica-threads 1 --partitions 3")
    if not (url := run("sql --url")):
        sys.exit(print("the cluster did not start") or 2)
    reader, writer = os.pipe()
    os.set_blocking(writer, bool(sys.argv[1:]))
    query = "select value, repeat('x', 100) from generate_series(1, 900)"
    command = subprocess.Popen([BINARY, "sql", "--format", "csv", query], stdout=writer)
    os.close(writer)
    time.sleep(3)
    lines = open(reader).read().splitlines()
    print(f"it exited with {command.wait()}, and printed {len(lines)} lines for 900 rows and a heading")
    sys.exit(command.returncode == 0 and len(lines) != 901)
finally:
    run(f"down --dir {folder}")
    shutil.rmtree(folder)
