# The program changes a dict that it has imported. A task changes it too, and the module's function reads it (P18).
# In the control, the program leaves it alone.
import sys

import lab
import tablestack


def trial():
    TABLE[0] = "changed"
    return tables.first()


def test(it):
    global TABLE, tables
    it.up()
    (it.folder / "tables.py").write_text("TABLE = dict.fromkeys(range(10))\nfirst = lambda: TABLE[0]")
    sys.path.append(str(it.folder))
    import tables
    from tables import TABLE

    if not lab.CONTROL:
        TABLE[1] = "the program's"
    with tablestack.Client().executor() as executor:
        seen = executor.submit(trial).result()
    return seen == "changed", f"the module saw {seen!r}"


lab.main(test)
