# A class keeps its file in an ExitStack, and closes that in its __exit__. The block raises. The good file must stay (P28).
# The control closes the file directly.
import contextlib

import fsspec
import lab
import tablestack


class Report:
    def __enter__(self):
        self.stack = contextlib.ExitStack()
        self.file = self.stack.enter_context(fsspec.open("tablestack:///report", "wt"))
        return self.file

    def __exit__(self, *error):
        self.file.close() if lab.CONTROL else self.stack.close()


def test(it):
    it.up(workers=0)
    (files := tablestack.Client().files).pipe("/report", b"good")
    with contextlib.suppress(ZeroDivisionError, OSError), Report() as file:
        file.write("ha")
        raise ZeroDivisionError
    return (got := files.cat("/report")) == b"good", f"after the failed block the file holds {got!r}"


lab.main(test)
