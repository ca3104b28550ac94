"""A mailbox has three small messages, and behind them messages of 2 kB from steps of other mailboxes. All have arrived. Then a store
dies that has some senders' partitions, but not the mailbox's. Tests B14: a receiver must still get the three oldest messages.
The control's steps send 20 bytes."""

import tablestack
from rig import CONTROL, Cluster, end, main, until


def answers(call):
    try:
        return call()
    except tablestack.Unavailable:
        return None


def body():
    cluster = Cluster(3, 1, 6)
    client = cluster.client()
    for n in range(4):
        client.mailbox(f"to{n}").send_all(["1", "2", "3"])
        for sender in range(12):
            with client.mailbox(f"from{sender}").peek() as step:
                step.send(f"to{n}", "x" * (20 if CONTROL else 2000))
        assert until(lambda: len(client.mailbox(f"to{n}").peek().letters) == 15, 20)
    hasty = cluster.client(timeout=3)
    cluster.stores[2].kill()
    box = next(box for box in (hasty.mailbox(f"to{n}") for n in range(4)) if answers(lambda: box.peek(3)))
    step = answers(box.receive)
    end(
        0 if step else 1,
        "peek(3) gives the oldest messages, and receive()",
        f"gives {len(step.letters)}" if step else "raises Unavailable",
    )


main(body)
