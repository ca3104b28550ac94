# A task changes only a private attribute of an object that it has by `from helpers import COUNTS`, and the module's code then
# reads it. The task must give the program's answer, or fail. The control writes `helpers.COUNTS`.
import subprocess
import sys

import lab

HELPERS = """
import random
class Counts:
    def __init__(self): self._items, self._random = [], random.Random(1)
    def add(self, it): self._items.append(it)
    def __len__(self): return len(self._items)
COUNTS = Counts()
def total(): return len(COUNTS)
"""
SCRIPT = """
import helpers, tablestack
from helpers import COUNTS
def count():
    {}.add(1)
    return helpers.total()
with tablestack.Client().executor() as executor:
    future = executor.submit(count)
    print("failed" if future.exception() else future.result())
"""


def test(it):
    it.up()
    (it.folder / "helpers.py").write_text(HELPERS)
    (it.folder / "script.py").write_text(SCRIPT.format("helpers.COUNTS" if lab.CONTROL else "COUNTS"))
    answer = subprocess.check_output([sys.executable, "script.py"], cwd=it.folder, text=True, timeout=60)
    return answer.strip() in ("1", "failed"), f"the task gave {answer.strip()}, where the program gives 1"


lab.main(test)
