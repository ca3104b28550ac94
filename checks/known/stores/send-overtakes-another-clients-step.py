"""One client commits a step of mailbox `a` that sends numbered messages to another mailbox. When that has returned, a second
client sends the next number there in the name of `a`. They must arrive in order (B7). There is no fault. It is a race, so
this tries for a minute and a half. In the control the second client sends by a step too.
"""

import itertools
import time

from rig import CONTROL, Cluster, end, main

BURST = 8000


def body():
    cluster = Cluster(3, 3, 6)
    first, second, deadline = cluster.client(), cluster.client(), time.monotonic() + 90
    for round in itertools.count(1):
        to = second.mailbox(f"to{round % 6}")
        with first.mailbox("a").peek() as step:
            for number in range(BURST):
                step.send(to.name, f"{number:100}")
        if CONTROL:
            with second.mailbox("a").peek() as step:
                step.send(to.name, str(BURST))
        else:
            to.send(str(BURST), sender="a")
        got = []
        while len(got) <= BURST:
            with to.receive(timeout=30) as step:
                got += [int(letter.body) for letter in step.letters]
        if got != list(range(BURST + 1)):
            end(
                1, f"in round {round}, the last of {BURST + 1} messages came as number {got.index(BURST) + 1}"
            )
        if time.monotonic() > deadline:
            end(0, f"the messages were in order in {round} rounds")


main(body)
