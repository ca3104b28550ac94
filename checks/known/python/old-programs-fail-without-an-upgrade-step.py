# Each of these follows the manual of 6d08757f and worked. Each must work, or have a step in CHANGELOG.md (C42): judge
# that by reading. The control runs none but the plain get.
import gzip
import tempfile

import joblib
import lab
import numpy
import tablestack
import tablestack.joblib


def test(it):
    it.up()
    files = (client := tablestack.Client()).files
    files.pipe({"/old": b"", "/z.gz": gzip.compress(b"z")})

    def plain_get():
        files.get_file("/z.gz", str(it.folder / "z"))

    def get_with_compression():
        files.get_file("/z.gz", str(it.folder / "z"), compression="gzip")

    def removal_in_a_transaction():
        with files.transaction:
            files.pipe("/new", b"")
            files.rm("/old")

    def quotient_as_a_float():
        client.query("select 100.0 * 2 / 7 as share").to_pandas().share * 1.5

    def memmap_that_is_only_read():
        array = numpy.memmap(tempfile.TemporaryFile(), dtype=int, shape=4, mode="w+")
        with joblib.parallel_config(backend="tablestack", client=client):
            joblib.Parallel()(joblib.delayed(numpy.sum)(array) for _ in range(2))

    broken = []
    programs = [
        plain_get,
        get_with_compression,
        removal_in_a_transaction,
        quotient_as_a_float,
        memmap_that_is_only_read,
    ]
    for program in programs[: 1 if lab.CONTROL else None]:
        try:
            program()
        except Exception as error:
            broken.append(f"{program.__name__}: {type(error).__name__}")
    return not broken, f"these fail: {broken}"


lab.main(test)
