"""A store with the only replica keeps 20,000 small messages, writes its checkpoint and is stopped. Two bits are flipped in the
largest pack: one in its first MiB, and one in its second. The store must start, and give all the messages.

Promise: D14, and docs/disks.md ("repairs one stretch of up to 32 KiB in each MiB of the checkpoint"). The control flips only
the first bit."""

import time

from rig import CONTROL, Cluster, bytes_of, end, flip, main, say, until

BODIES, MIB = [bytes_of(n, 300) for n in range(20000)], 1 << 20


@main
def _():
    cluster = Cluster(stores=1, replicas=1, partitions=1)
    [store] = cluster.stores
    cluster.client().mailbox("box").send_all(BODIES)
    covered = lambda: [
        path for path in store.data.glob("checkpoints/*/*.parity") if path.stat().st_size > 3 * MIB / 16
    ]
    [parity] = until(covered, 40)
    time.sleep(1)
    store.stop()

    pack = parity.with_suffix(".pack")
    offsets = [MIB - 1] if CONTROL else [MIB - 1, MIB + MIB // 2]
    for offset in offsets:
        flip(pack, offset)
    say(f"flipped one bit at each of {offsets} in {pack.relative_to(store.data)}")
    store.start()
    until(lambda: not store.is_running or cluster.status().returncode == 0, 40)
    if not store.is_running:
        end(
            1,
            "the store refuses to start:",
            store.log.read_text().splitlines()[-1].replace(str(store.data), ""),
        )
    box, got = cluster.client(10).mailbox("box"), []
    try:
        while (step := box.peek(4000)).letters:
            got += [letter.body for letter in step.letters]
            step.commit()
    except Exception as error:
        say(error)
    end(int(got != BODIES), f"the store has started, and gave {len(got)} of {len(BODIES)} messages")
