"""A function sends messages to two mailboxes. Once its job is done, all must be in them (J1). There is no fault. The messages
are late only by a moment, so this tries for a minute. In the control the reader gives them ten seconds.
"""

import time

import tablestack
from lab import CONTROL, main, until

MESSAGES = 30000


def send(names):
    for name in names:
        for number in range(MESSAGES):
            tablestack.current_task().send(name, f"{number:100}")


def test(lab):
    lab.up(partitions=6)
    client, end, rounds = tablestack.Client(lab.access), time.monotonic() + 60, 0
    while time.monotonic() < end:
        rounds += 1
        boxes = [client.mailbox(f"box-{rounds}-{number}") for number in range(2)]
        with client.executor() as job:
            job.submit(send, [box.name for box in boxes]).result()
        if CONTROL:
            until(lambda: all(box.peek(0).waiting == MESSAGES for box in boxes), 10)
        if (found := min(box.peek(0).waiting for box in boxes)) < MESSAGES:
            return False, f"job {rounds} was done, and a mailbox had {found} of its {MESSAGES} messages"
        for box in boxes:
            box.remove()
    return True, f"all messages of {rounds} jobs were there"


main(test)
