#!/usr/bin/env python3
"""8,000 short programs ask for 256, 1,024 or 2,048 MiB, on two workers of 4 GiB. They are timed against the same programs
all asking for 2,048, which can never run more of them at once. The control gives both jobs 2,048."""

import time

from rig import CONTROL, Cluster, main, sh


def rate(c, name, sizes):
    c.ts(
        "submit",
        c.job([sh(str(n), "true", memory_mb=sizes[n * 7919 % 101 % len(sizes)]) for n in range(8000)]),
        "--name",
        name,
    )
    time.sleep(4)
    count = lambda: (int(c.sql(f"select done from jobs where job = '{name}'")[0][0]), time.time())
    first, began = count()
    while (now := count())[0] < 8000 and now[1] < began + 10:
        time.sleep(0.5)
    c.ts("job", "cancel", name, check=False)
    return (now[0] - first) / (now[1] - began) if first < 7000 else 7000 / 4


def test():
    c = Cluster("--workers", "2", "--slots", "8", "--memory", "4G")
    even = rate(c, "even", [2048])
    mixed = rate(c, "mixed", [2048] if CONTROL else [256, 1024, 2048])
    return (
        mixed * 5 < even,
        f"{even:.0f} tasks a second if all ask for 2,048 MiB, and {mixed:.0f} in the second job",
    )


main(test)
