"""A job has `align` write /hg19, and `call` read it. `call` is then run alone with --reuse. Last, `align` is edited to write /hg38, and the
whole job runs with --reuse. `call` still names /hg19, which a fresh run would lack, so it must fail. It is done, with the old text.
Promise J36. The control does not run `call` alone.
"""

import os
import sys

from common import cluster, lines, run


def job(genome):
    align = {"argv": ["sh", "-c", f"printf {genome} > out"], "outputs": {"out": f"/{genome}"}}
    return lines([{"id": "align", "exec": align}, {**CALL, "after": ["align"]}])


CALL = {
    "id": "call",
    "exec": {"argv": ["cp", "in", "out"], "inputs": {"in": "/hg19"}, "outputs": {"out": "/calls"}},
}

with cluster("--workers=1", "--slots=4", "--partitions=4"):
    run("run", "-", input=job("hg19"))
    if not os.environ.get("CONTROL"):
        run("run", "-", "--reuse", input=lines([CALL]))
    code = run("run", "-", "--reuse", input=job("hg38"), check=False).returncode
    print(
        f"the job for hg38 exits with {code}, and the calls are for {run('fs', 'get', '/calls', '-').stdout}"
    )
    sys.exit(code == 0)
