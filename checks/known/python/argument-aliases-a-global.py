# A function changes its argument, a copy in any pool, and compares it with the global that it was copied from.
# The control is a process pool.
import concurrent.futures

import lab
import tablestack

BASE = {"rate": 1}


def trial(params, factor):
    params["rate"] *= factor
    return params["rate"] - BASE["rate"]


def test(it):
    it.up()
    with (
        concurrent.futures.ProcessPoolExecutor(2)
        if lab.CONTROL
        else tablestack.Client().executor() as executor
    ):
        got = list(executor.map(trial, [BASE] * 3, [2, 3, 4]))
    return got == [1, 2, 3], f"it gave {got}, and a pool gives [1, 2, 3]"


lab.main(test)
