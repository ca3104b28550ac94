# The usual way to hand a remote file to local code: get it into a NamedTemporaryFile, and read that.
# It must give the bytes, as fsspec's local file system does (the control), or raise.
import tempfile

import fsspec
import lab
import tablestack


def test(it):
    it.up(workers=0)
    files, path = (
        (fsspec.filesystem("file"), str(it.folder / "a"))
        if lab.CONTROL
        else (tablestack.Client().files, "/a")
    )
    files.pipe(path, b"hello")
    with tempfile.NamedTemporaryFile() as local:
        files.get(path, local.name)
        got = local.read()
    return got == b"hello", f"get returned, and the temporary file reads {got!r}"


lab.main(test)
