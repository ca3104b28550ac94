"""A snapshot holds all that was acknowledged. So once `flush` has returned, `tasks` and `jobs` must count every task
that was submitted before it. One store of three stalls for 0.2 s in each round; with `control` none does."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

import psycopg
import tablestack
from common import BINARY

folder = tempfile.mkdtemp()
os.environ["TABLESTACK_CLUSTER"] = f"{folder}/access.toml"
run = lambda command: subprocess.run(
    [BINARY, *command.split()], capture_output=True, text=True
).stdout.strip()
try:
    run(f"up --dir {folder} --workers 0 --replica-threads 2")
    if not (url := run("sql --url")):
        sys.exit(print("the cluster did not start") or 2)
    store = [node["pid"] for node in json.load(open(f"{folder}/nodes.json")) if node["role"] == "store"][-1]
    sql, job, saved, wrong = (
        psycopg.connect(url, autocommit=True),
        tablestack.Client().executor("grows"),
        0,
        [],
    )
    for _ in range(30):
        if not sys.argv[1:]:
            os.kill(store, signal.SIGSTOP)
        (resume := threading.Timer(0.2, os.kill, [store, signal.SIGCONT])).start()
        for n in range(50):
            job.submit(abs, n)
        job.flush()
        saved += 50
        rows, counted = sql.execute(
            "select (select count(*) from tasks), (select max(tasks) from jobs)"
        ).fetchone()
        if (rows, counted) != (saved, saved):
            wrong.append(f"{saved} were saved, `tasks` had {rows} and `jobs` said {counted}")
        resume.join()
        time.sleep(0.3)
    job.cancel()
    print(f"{len(wrong)} of 30 snapshots lack tasks that had been acknowledged", *wrong[:1], sep="; once ")
finally:
    run(f"down --dir {folder}")
    shutil.rmtree(folder)
sys.stdout.flush()
os._exit(bool(wrong))
