# Arrow writes a result without rows, successfully, to a stream that Python then collects. On a local disk that empties
# the file (the control). It must be saved, or fail aloud (P14).
import fsspec
import lab
import pyarrow
import pyarrow.csv
import pyarrow.fs
import tablestack
from tablestack import exits


def test(it):
    it.up(workers=0)
    files, path = (
        (fsspec.filesystem("file"), str(it.folder / "hits"))
        if lab.CONTROL
        else (tablestack.Client().files, "/hits")
    )
    files.pipe(path, b"yesterday's hit\n")
    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(files))
    none = pyarrow.table({"hit": pyarrow.array([], pyarrow.string())})
    pyarrow.csv.write_csv(
        none, arrow.open_output_stream(path), pyarrow.csv.WriteOptions(include_header=False)
    )
    got, loss = files.cat(path), exits.take_loss()
    return (
        got == b"" or loss is not None,
        f"the write succeeded, the file holds {got!r}, and the loss to report is {loss}",
    )


lab.main(test)
