# A path that is a name and also a pattern must be refused. The control leaves out the last slash.
import contextlib

import lab
import tablestack


def test(it):
    it.up(workers=0)
    (files := tablestack.Client().files).pipe({"/runs/s[1]/x": b"x", "/runs/s1/y": b"y"})
    with contextlib.suppress(OSError):
        files.rm("/runs/s[1]" + ("" if lab.CONTROL else "/"), recursive=True)
    return "/runs/s1/y" in (left := files.find("/runs")), f"after rm of /runs/s[1]/ these are left: {left}"


lab.main(test)
