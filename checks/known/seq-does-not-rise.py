"""`seq` "rises with each message of one sender to one receiver" (sql.md), so a receiver may drop a letter whose seq it has seen.
A forwarding mailbox is removed and used again, and two jobs each have a task named "report". No sender's seq should repeat or fall."""

import sys
import time

import common  # noqa: F401
import tablestack

try:
    cluster = tablestack.LocalCluster()
except Exception as error:
    print("no cluster:", error)
    sys.exit(2)
with cluster:
    for night in ("monday", "tuesday"):
        with cluster.executor(night) as job:
            job.options(id="report").submit(lambda text: tablestack.current_task().send("log", text), night)
        relay = cluster.mailbox("relay")
        relay.send("go")
        with relay.receive() as step:
            step.send("log", night)
        relay.remove()
    for _ in range(100):
        if len(letters := cluster.mailbox("log").peek().letters) == 4:
            break
        time.sleep(0.1)
    else:
        print("the letters did not arrive")
        sys.exit(2)
seqs = {
    sender: [it.seq for it in letters if it.sender == sender]
    for sender in sorted({it.sender for it in letters})
}
print("seq of each sender's letters, in order of arrival:", seqs)
sys.exit(0 if all(a < b for each in seqs.values() for a, b in zip(each, each[1:])) else 1)
