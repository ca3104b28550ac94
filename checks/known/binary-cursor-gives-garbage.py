"""A client that asks for a cursor's rows in binary gets them in binary, or an error. With `control` it asks for text."""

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
    run("fs put - /large", "x" * 10_000_000)
    with psycopg.connect(url) as sql, sql.cursor("files", binary=not sys.argv[1:]) as cursor:
        try:
            row = cursor.execute("select size, size = 0 as is_empty from files").fetchone()
        except psycopg.NotSupportedError as error:
            sys.exit(print(f"it was refused: {error}"))
    print(f"a file of 10,000,000 bytes has size {row[0]} and is_empty {row[1]}")
    sys.exit(row != (10_000_000, False))
finally:
    run(f"down --dir {folder}")
    shutil.rmtree(folder)
