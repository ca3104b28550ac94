# A function and its module both only read an imported DataFrame of a million rows. A task must not take much longer than one
# that names it as `helpers.TABLE`, which is all that the control does.
import subprocess
import sys

import lab

HELPERS = """
import pandas
TABLE = pandas.DataFrame({"number": range(10**6), "name": [f"g{it}" for it in range(10**6)]})
def look_up(row): return int(TABLE.number[row])
"""
SCRIPT = """
import time, helpers, tablestack
from helpers import TABLE, look_up
def work(row): return look_up(row) + len({})
with tablestack.Client().executor() as executor:
    executor.submit(work, 0).result()
    began = time.monotonic()
    list(executor.map(work, range(8)))
    print(time.monotonic() - began)
"""


def test(it):
    it.up(interpreters=1)
    (it.folder / "helpers.py").write_text(HELPERS)

    def seconds(name):
        (it.folder / "script.py").write_text(SCRIPT.format(name))
        return float(subprocess.check_output([sys.executable, "script.py"], cwd=it.folder, timeout=110))

    quick, slow = seconds("helpers.TABLE"), seconds("helpers.TABLE" if lab.CONTROL else "TABLE")
    return slow < 10 * quick + 1, f"eight tasks took {slow:.1f} s, against {quick:.1f} s"


lab.main(test)
