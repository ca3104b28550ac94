# One module seeds `random`, and another draws a constant as it is imported. All tasks must have the same one, though
# their function draws much in between (P32). The control draws little.
import random
import sys

import lab
import tablestack


def constant(draws):
    import seeds  # noqa: F401

    random.randbytes(draws)
    import deal

    return deal.CONSTANT


def test(it):
    it.up()
    (it.folder / "seeds.py").write_text("import random\nrandom.seed(1)")
    (it.folder / "deal.py").write_text("import random\nCONSTANT = random.random()")
    sys.path.append(str(it.folder))
    found = set()
    for _ in range(2):
        with tablestack.Client().executor() as executor:
            found.add(executor.submit(constant, 1000 if lab.CONTROL else 1_000_000).result())
    return len(found) == 1, f"the constants are {found}"


lab.main(test)
