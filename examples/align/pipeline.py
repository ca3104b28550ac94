#!/usr/bin/env python3
"""The pipeline in Python: aligns FOLDER/reads.fq on the cluster, into FOLDER/aligned.bam.

Unlike the job file, it need not know beforehand how many pieces there are: the task that splits the reads
spawns the rest, in the same commit that makes the pieces.
"""

import argparse
import itertools
from pathlib import Path

import tablestack

READS_A_PIECE = 2500


def split(home):
    task, sorted_pieces = tablestack.current_task(), {}
    with task.open(f"{home}/reads.fq") as reads:
        pieces = iter(lambda: b"".join(itertools.islice(reads, 4 * READS_A_PIECE)), b"")
        for number, piece in enumerate(pieces):
            stem = f"{home}/pieces/{number}"
            task.write(f"{stem}.fq", piece)
            aligned = task.options(id=f"align/{number}").run(
                ["minimap2", "-t", "1", "-ax", "sr", "-o", "out.sam", "reference.fa", "piece.fq"],
                inputs={"reference.fa": f"{home}/reference.fa", "piece.fq": f"{stem}.fq"},
                outputs={"out.sam": f"{stem}.sam"},
            )
            sorted_pieces[f"{stem}.bam"] = task.options(id=f"sort/{number}", after=[aligned]).run(
                ["samtools", "sort", "-o", "out.bam", "in.sam"],
                inputs={"in.sam": f"{stem}.sam"},
                outputs={"out.bam": f"{stem}.bam"},
            )
    return task.options(id="merge", after=sorted_pieces.values()).run(
        ["sh", "-c", "samtools merge all.bam pieces/*.bam && samtools index all.bam"],
        inputs={f"pieces/{Path(path).name}": path for path in sorted_pieces},
        outputs={"all.bam": f"{home}/aligned.bam", "all.bam.bai": f"{home}/aligned.bam.bai"},
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--name", default="align-python", help="of the job, and of its directory")
    options = parser.parse_args()

    client, home = tablestack.Client(), f"/{options.name}"
    with client.executor(options.name) as job:
        for name in ["reference.fa", "reads.fq"]:
            client.files.put_file(options.folder / name, f"{home}/{name}")
        merge = job.options(id="split", reads=[f"{home}/reads.fq"]).submit(split, home).result()
        job.future(merge).result()
    client.files.get_file(f"{home}/aligned.bam", options.folder / "aligned.bam")


if __name__ == "__main__":
    main()
