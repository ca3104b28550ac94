# A module is edited while a job runs. Opening another executor (as each joblib.Parallel does) must not change the first
# job's code. The control opens none.
import sys

import lab
import tablestack


def test(it):
    it.up()
    sys.path.insert(0, str(it.folder))
    (source := it.folder / "helpers.py").write_text("def version(): return 1\n")
    import helpers

    with (client := tablestack.Client()).executor() as executor:
        got = [executor.submit(helpers.version).result()]
        source.write_text("def version(): return 22\n")
        if not lab.CONTROL:
            with client.executor() as other:
                other.submit(abs, 1).result()
        got.append(executor.submit(helpers.version).result())
    return got == [
        1,
        1,
    ], f"one executor's calls ran the versions {got}, and the program itself runs {helpers.version()}"


lab.main(test)
