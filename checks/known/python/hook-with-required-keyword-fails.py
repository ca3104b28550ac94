# A module's `__init_subclass__` requires a keyword, and a task uses a subclass of the script's. In the control, the keyword has
# a default.
import subprocess
import sys

import lab

HELPERS = """
class Tool:
    def __init_subclass__(cls, *, {}): cls.rank = rank
"""
SCRIPT = """
import helpers, tablestack
class Mine(helpers.Tool, rank=2): pass
def work(): return Mine.rank
with tablestack.Client().executor() as executor:
    future = executor.submit(work)
    print("failed" if future.exception() else future.result())
"""


def test(it):
    it.up()
    (it.folder / "helpers.py").write_text(HELPERS.format("rank=0" if lab.CONTROL else "rank"))
    (it.folder / "script.py").write_text(SCRIPT)
    answer = subprocess.check_output([sys.executable, "script.py"], cwd=it.folder, text=True, timeout=60)
    return answer.strip() == "2", f"the task gave {answer.strip()}, where the program gives 2"


lab.main(test)
