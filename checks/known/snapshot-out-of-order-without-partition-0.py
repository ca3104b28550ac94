"""One program saves version N of a file. When that is acknowledged, it tells another, which cannot reach the stores of
partition 0, and which sends message N. A query "at one instant" must never show the message without the file. It is a race.
It needs root and nft. CONTROL=1 cuts nothing."""

import json
import multiprocessing
import os
import subprocess
import sys
import time

import psycopg
import tablestack
from common import CONTROL, cluster_folder, conclude, run

CUT_OFF = 7001  # The group of the second program.
QUERY = """select (select max(size) from files where path = '/d{0}/f'),
    (select max(arrived) from mailboxes where mailbox = 'box{0}')"""


def sender(pipe):
    os.setgid(CUT_OFF)
    client = tablestack.Client(timeout=2)
    while box := pipe.recv():
        try:
            client.mailbox(box).send("saved")
            pipe.send(True)
        except tablestack.Unavailable:  # That mailbox is beyond the cut.
            pipe.send(False)


def saver(pipe, pair, end):
    files, version = tablestack.Client().files, 0
    while time.time() < end:
        files.pipe_file(f"/d{pair}/f", b"x" * (version := version + 1))
        pipe.send(f"box{pair}")
        if not pipe.recv():
            return


def main(folder):
    run("up", "--dir", folder, *"--stores 8 --workers 0 --replica-threads 1".split(), check=True)
    stores = {it["node"] for it in json.loads(run("--json", "status").stdout)["partitions"][0]["replicas"]}
    ports = ",".join(
        str(it["ports"][0]) for it in json.load(open(f"{folder}/nodes.json")) if it["name"] in stores
    )
    rule = f"meta skgid {CUT_OFF} tcp dport {{ {ports} }} drop;" * (not CONTROL)
    subprocess.run(
        ["nft", f"table ip cut {{ chain out {{ type filter hook output priority 0; {rule} }}; }}"], check=True
    )
    one, other = multiprocessing.Pipe()
    multiprocessing.Process(target=sender, args=(other,), daemon=True).start()
    queries = wrong = 0
    with psycopg.connect(run("sql", "--url").stdout.strip(), autocommit=True) as sql:
        for pair in range(30):  # Each lands on other partitions.
            saving = multiprocessing.Process(target=saver, args=(one, pair, time.time() + 2), daemon=True)
            saving.start()
            while saving.is_alive():
                file, mail = sql.execute(QUERY.format(pair)).fetchone()
                queries += bool(mail)
                wrong += (mail or 0) > (file or 0)
            if wrong:
                break
    assert queries, "no message was seen"
    return wrong > 0, f"{wrong} of {queries} snapshots show a state that the cluster never had"


if not sys.argv[1:]:  # The firewall's rule stays in a network namespace of its own.
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with cluster_folder() as folder:
    conclude(*main(folder))
