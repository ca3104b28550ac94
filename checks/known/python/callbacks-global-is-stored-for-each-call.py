# Calls take lambdas that use one large global and a changing small one. In the control, the small one stays the same.
import os

import lab
import tablestack

DATA = os.urandom(2_000_000)
position = 0


def megabytes(folder):
    return sum(file.stat().st_blocks for file in folder.rglob("*")) * 512 // 10**6


def test(it):
    global position
    it.up()
    with tablestack.Client().executor() as executor:
        executor.submit(len, DATA).result()
        before = megabytes(it.home)
        for number in range(30):
            position = 0 if lab.CONTROL else number
            assert executor.submit(lambda get: get(), lambda: DATA[position]).result() == DATA[position]
        grown = megabytes(it.home) - before
    return grown < 60, f"30 calls that share 2 MB took {grown} MB of the cluster's disks"


lab.main(test)
