# A module's hook files a script's class under a keyword of its definition (P18). In the control, the name is an attribute.
import sys

import lab
import tablestack

MODULE = """
ALL = {}
class Plugin:
    name = "nameless"
    def __init_subclass__(kind, name=None): ALL[name or kind.name] = kind
"""


def test(it):
    it.up()
    (it.folder / "plugins.py").write_text(MODULE)
    sys.path.append(str(it.folder))
    import plugins

    class Aligner(plugins.Plugin, name="bwa"):
        name = "bwa" if lab.CONTROL else "nameless"

    with tablestack.Client().executor() as executor:
        seen = executor.submit(lambda: Aligner and [*plugins.ALL]).result()
    return seen == ["bwa"], f"the module has filed it under {seen}"


lab.main(test)
