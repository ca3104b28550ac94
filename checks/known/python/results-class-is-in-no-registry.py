# A task looks up a decorated class, of which it has only an instance from an earlier task. It must give the program's answer,
# or fail. The control passes the class too.
import subprocess
import sys

import lab

HELPERS = """
KINDS = {}
def register(kind): KINDS[kind.__name__] = kind; return kind
def cutoff(name): return KINDS[name].cutoff if name in KINDS else 1
"""
SCRIPT = """
import helpers, tablestack
@helpers.register
class Mine: cutoff = 2
def work(model, _): return helpers.cutoff(type(model).__name__)
with tablestack.Client().executor() as executor:
    future = executor.submit(work, executor.submit(Mine), {})
    print("failed" if future.exception() else future.result())
"""


def test(it):
    it.up()
    (it.folder / "helpers.py").write_text(HELPERS)
    (it.folder / "script.py").write_text(SCRIPT.format("Mine" if lab.CONTROL else "None"))
    answer = subprocess.check_output([sys.executable, "script.py"], cwd=it.folder, text=True, timeout=60)
    return answer.strip() in ("2", "failed"), f"the task gave {answer.strip()}, where the program gives 2"


lab.main(test)
