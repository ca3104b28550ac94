# A function imports a module of its submitter's by a computed name (P18). In the control, the submitter has imported it.
import importlib
import sys

import lab
import tablestack


def test(it):
    it.up()
    (it.folder / "plugin_a.py").write_text("ANSWER = 1")
    sys.path.append(str(it.folder))
    if lab.CONTROL:
        importlib.import_module("plugin_a")
    with tablestack.Client().executor() as executor:
        error = executor.submit(
            lambda name: importlib.import_module(f"plugin_{name}").ANSWER, "a"
        ).exception()
    return error is None, f"the task raised {error!r}"


lab.main(test)
