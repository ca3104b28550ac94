# One step sends 1,050 messages of 64 KiB. One bit of them changes on the leader, and no other disk is ever harmed. The scrub must mend it,
# and every message must survive the replacing of the two other stores by `node drain`. The argument 500 is the control.
import glob
import os
import subprocess
import sys
import tempfile
import time

import tablestack
from common import BINARY

count = int(sys.argv[1]) if sys.argv[1:] else 1050
with tempfile.TemporaryDirectory() as folder:
    os.environ["TABLESTACK_CLUSTER"] = folder + "/access.toml"
    run = lambda *words: subprocess.run([BINARY, *words], capture_output=True, text=True, timeout=60)
    ask = lambda query: run("sql", "--format=csv", query).stdout.split()[1:]
    if run(
        "up",
        "--dir",
        folder,
        "--workers=0",
        "--partitions=1",
        "--bulk-partitions=1",
        "--replica-threads=1",
        "--scrub-rest=2",
    ).returncode:
        sys.exit(2)
    try:
        client, bodies = tablestack.Client(), [os.urandom(65536) for _ in range(count)]
        client.mailbox("in").send(b"go")
        with client.mailbox("in").receive() as step:
            for body in bodies:
                step.send("out", body)
        time.sleep(10)
        [leader] = ask("select leader from partitions where partition_id = 1")
        [path] = glob.glob(f"{folder}/{leader}/blob_logs/1/*.segment")
        with open(path, "r+b", buffering=0) as file:
            first = file.read(65536)  # The first message, which is encrypted.
            os.pwrite(file.fileno(), bytes([first[100] ^ 1]), 100)
            time.sleep(20)
            mended = os.pread(file.fileno(), 65536, 0) == first
        print(
            "after 20 s the bit is",
            "mended" if mended else "not mended, though both other replicas are intact and up",
        )
        for store in sorted({"store-1", "store-2", "store-3"} - {leader}):
            run("up", "--dir", folder, "--add-stores=1")
            run("node", "drain", store)
        try:
            seen = "is intact" if client.mailbox("out").peek(1).letters[0].body == bodies[0] else "is wrong"
        except Exception as error:
            seen = f"cannot be read ({error})"
        status = run("status").returncode
    finally:
        run("down", "--dir", folder)
print(
    f"the bit was {'' if mended else 'never '}mended; after two drains status exits {status}, and the mailbox's first message {seen}"
)
sys.exit(0 if mended and seen == "is intact" else 1)
