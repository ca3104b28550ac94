# An unchanged script repeats a call under an id (P3). The control has a tuple in place of the set.
import os
import subprocess
import sys

import lab
import tablestack

SOURCE = """
import tablestack
job = tablestack.Client().attach("job")
job.options(id="it").submit(abs, job.submit(lambda it: it in LETTERS, "a")).result()
""".replace("LETTERS", repr((tuple if lab.CONTROL else set)("abcdefgh")))


def test(it):
    it.up()
    _job = tablestack.Client().executor("job")
    codes = [
        subprocess.call([sys.executable, "-c", SOURCE], env=os.environ | {"PYTHONHASHSEED": seed})
        for seed in "12"
    ]
    assert codes[0] == 0
    return codes[1] == 0, f"the runs exit with {codes}"


lab.main(test)
