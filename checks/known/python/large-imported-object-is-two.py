# A task changes a large dict that its script has imported, and the module's function reads it (P18). In the control, it is small.
import sys

import lab
import tablestack


def trial():
    TABLE[0] = "changed"
    return tables.first()


def test(it):
    global TABLE, tables
    it.up()
    size = 10 if lab.CONTROL else 10_000
    (it.folder / "tables.py").write_text(f"TABLE = dict.fromkeys(range({size}))\nfirst = lambda: TABLE[0]")
    sys.path.append(str(it.folder))
    import tables
    from tables import TABLE

    with tablestack.Client().executor() as executor:
        seen = executor.submit(trial).result()
    return seen == "changed", f"the module saw {seen!r}"


lab.main(test)
