"""A store with `--memory-limit 400M` is given 600 MB of mailboxes' states, each of 256 KiB, and none is used again. It must evict
them, take them all, and give them back.

Promises: docs/disks.md ("it evicts the rows that have gone unused the longest... so only the disk limits your history"), N8,
M16. The control stores as many bytes in states of 32 KiB."""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, bytes_of, end, main

SIZE = (32 if CONTROL else 256) << 10
COUNT = 600_000_000 // SIZE


@main
def _():
    cluster = Cluster(
        stores=1, replicas=1, partitions=2, flags=["--memory-limit=400M", "--checkpoint-after=16M"]
    )
    client, refusals = cluster.client(40), []

    def save(number):
        try:
            if not refusals:
                with client.mailbox(f"box{number:06}").peek() as step:
                    step.state = bytes_of(number, SIZE)
                return True
        except Exception as error:
            refusals.append(error)
        return False

    saved = sum(ThreadPoolExecutor(8).map(save, range(COUNT)))
    if refusals:
        end(1, f"after {saved} of {COUNT} states, the store has refused new work for 40 s: {refusals[0]}")
    wrong = sum(client.mailbox(f"box{n:06}").peek().state != bytes_of(n, SIZE) for n in range(0, COUNT, 97))
    end(int(wrong > 0), f"the store took all {COUNT} states, and {wrong} of a sample are wrong")
