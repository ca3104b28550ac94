# An installed package's hook files a script's class under a word that it takes from `**keywords`. A task must find the class
# there as the program does, or fail. In the control, the hook names the keyword among its parameters.
import os
import subprocess
import sys

import lab

PACKAGE = """
READERS = {{}}
class Reader:
    def __init_subclass__(cls, {}):
        READERS[{}] = cls
class Text(Reader): pass
def reader_of(suffix): return READERS[suffix].__name__
"""
SCRIPT = """
import formats, tablestack
class Fastq(formats.Reader, suffix="fq"): pass
def look(kind): return formats.reader_of("txt")
with tablestack.Client().executor() as executor:
    future = executor.submit(look, Fastq)
    print("failed" if future.exception() else future.result())
"""


def test(it):
    (installed := it.folder / "site-packages").mkdir()
    hook = ("suffix='txt'", "suffix") if lab.CONTROL else ("**keywords", "keywords.get('suffix', 'txt')")
    (installed / "formats.py").write_text(PACKAGE.format(*hook))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(installed), os.environ.get("PYTHONPATH")]))
    it.up()
    (it.folder / "script.py").write_text(SCRIPT)
    answer = subprocess.check_output([sys.executable, "script.py"], cwd=it.folder, text=True, timeout=60)
    return answer.strip() in (
        "Text",
        "failed",
    ), f"the task gave {answer.strip()}, where the program gives Text"


lab.main(test)
