# A copy puts an input back to an older version, beside a newer file that is unchanged. The input must then be newer
# than the result of its other version. The control has no unchanged file.
import os

import lab


def test(it):
    it.up(workers=0)
    (tree := it.folder / "tree").mkdir()
    for seconds, name in enumerate(["input"] if lab.CONTROL else ["input", "notes"], 1):
        (tree / name).write_text("v1")
        os.utime(tree / name, (seconds, seconds))
    it.run("fs", "put", "--recursive", tree, "/tree")
    for seconds, name in enumerate(["input", "result"], 3):
        (tree / name).write_text("v2")
        os.utime(tree / name, (seconds, seconds))
    it.run("fs", "get", "--recursive", "/tree", tree)
    restored, result = ((tree / name).stat().st_mtime for name in ["input", "result"])
    return restored > result, f"the input's time is {restored}, and the result's {result}"


lab.main(test)
