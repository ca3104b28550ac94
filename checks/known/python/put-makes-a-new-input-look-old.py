# An input is edited; a result is then saved in the cluster from the old input; the edit is then put. By the times, which
# Snakemake and make go by, the result must be stale. The control puts the one file, without --recursive.
import time

import lab
import tablestack


def test(it):
    it.up(workers=0)
    files = tablestack.Client().files
    (local := it.folder / "in").mkdir()
    (local / "sample").write_text("v1")
    it.run("fs", "put", "--recursive", local, "/in")
    (local / "sample").write_text("v2")
    time.sleep(1.5)
    files.pipe("/out/result", files.cat("/in/sample"))
    time.sleep(1.5)
    it.run(
        "fs",
        "put",
        *([local / "sample", "/in/sample", "--force"] if lab.CONTROL else ["--recursive", local, "/in"]),
    )
    ahead = (files.modified("/in/sample") - files.modified("/out/result")).total_seconds()
    return (
        ahead > 0,
        f"the input {files.cat('/in/sample')} is dated {ahead:+.1f} s from the result of {files.cat('/out/result')}",
    )


lab.main(test)
