# A module has seeded `random`. A task draws while another of its threads imports. The control's thread imports nothing.
import random
import sys
import threading
import time

import lab
import tablestack


def lazy():
    import slow  # noqa: F401


def draw(imports):
    import seeded  # noqa: F401

    (thread := threading.Thread(target=lazy if imports else int)).start()
    time.sleep(0.3)
    number = random.random()
    thread.join()
    return number


def test(it):
    it.up()
    sys.path.insert(0, str(it.folder))
    (it.folder / "seeded.py").write_text("import random\nrandom.seed(0)\n")
    (it.folder / "slow.py").write_text("import time\ntime.sleep(1)\n")
    import slow  # noqa: F401

    with tablestack.Client().executor() as executor:
        got = list(executor.map(draw, [not lab.CONTROL] * 4))
    return len(set(got)) == 4, f"four tasks drew {got}"


lab.main(test)
