# A task changes an imported object, and then a library imports its module to load a model. The task must give the program's
# answer, or fail. The control writes `helpers.SETTINGS`.
import subprocess
import sys

import lab

HELPERS = """
SETTINGS = {"cutoff": 1}
class Model:
    def cutoff(self): return SETTINGS["cutoff"]
"""
SCRIPT = """
import helpers, io, pandas, pickle, tablestack
from helpers import SETTINGS
MODEL = pickle.dumps(helpers.Model())
def work():
    {}["cutoff"] = 2
    return pandas.read_pickle(io.BytesIO(MODEL)).cutoff()
with tablestack.Client().executor() as executor:
    future = executor.submit(work)
    print("failed" if future.exception() else future.result())
"""


def test(it):
    it.up()
    (it.folder / "helpers.py").write_text(HELPERS)
    (it.folder / "script.py").write_text(SCRIPT.format("helpers.SETTINGS" if lab.CONTROL else "SETTINGS"))
    answer = subprocess.check_output([sys.executable, "script.py"], cwd=it.folder, text=True, timeout=60)
    return answer.strip() in ("2", "failed"), f"the task gave {answer.strip()}, where the program gives 2"


lab.main(test)
