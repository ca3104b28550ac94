"""One client commits a step whose message cannot leave, first since the receiver's store is dead, and then since its own is paused.
A second client then sends in the stepping mailbox's name. The two must arrive in order (B7). The control pauses nothing.
"""

import signal

import tablestack
from rig import CONTROL, Cluster, end, main, until


def answers(box):
    try:
        return box.peek() is not None
    except tablestack.Unavailable:
        return False


def body():
    cluster = Cluster(3, 1, 6)
    first, hasty, names = cluster.client(), cluster.client(timeout=2), []
    for store in cluster.stores[1:]:
        store.kill()
        names.append(next(f"box{n}" for n in range(99) if not answers(hasty.mailbox(f"box{n}"))))
        store.start()
        assert cluster.is_healthy(60)
    sender, to = names
    cluster.stores[2].kill()
    with first.mailbox(sender).peek() as step:
        step.send(to, "first")
    if not CONTROL:
        cluster.stores[1].process.send_signal(signal.SIGSTOP)
    cluster.stores[2].start()
    box = cluster.client().mailbox(to)
    box.send("second", sender=sender)
    cluster.stores[1].process.send_signal(signal.SIGCONT)
    assert until(lambda: box.peek().waiting == 2, 30)
    got = [letter.body for letter in box.peek().letters]
    end(int(got != [b"first", b"second"]), "the messages came as", got)


main(body)
