"""A transaction keeps the snapshot of its first query, also for a cursor. So a cursor shows the files that there were when it
was declared, as in PostgreSQL. With `control` another query comes before it."""

import os
import shutil
import subprocess
import sys
import tempfile

import psycopg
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
    run("fs put - /before", "x")
    with psycopg.connect(url) as sql, sql.cursor("files") as cursor:
        if sys.argv[1:]:
            sql.execute("select count(*) from files")
        cursor.execute("select path from files")
        run("fs rm /before")
        run("fs put - /after", "x")
        paths = [path for (path,) in cursor]
    print(f"a cursor that was declared while there was only /before gives {paths}")
    sys.exit(paths != ["/before"])
finally:
    run(f"down --dir {folder}")
    shutil.rmtree(folder)
