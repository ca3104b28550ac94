"""Makes `formatNUMBER_calls.bin`, with the package of that format's release. Those stand for users' stored tasks."""

import pickle
import random
import sys
import zlib
from pathlib import Path

import numpy

import tablestack
from tablestack import calls, pickling

CUTOFF, MISSING, RNG, OTHER = 0, object(), random.Random(1), random.Random(2)


class Sample:
    def __init__(self, padding=b""):
        self.padding = padding

    def passing(self):
        return sum(quality >= CUTOFF for quality in range(40)), len(self.padding)


class Rejected(Exception):
    def __init__(self, sample):
        super().__init__(f"{sample} is rejected")
        self.sample = sample


def count(sample, cutoff, again=None):
    global CUTOFF
    CUTOFF = cutoff
    return sample.passing(), again is sample


def draw_other():
    return OTHER.random()


def make_calls():
    large, sizes = Sample(bytes(100_000)), {MISSING: "found"}
    return {
        "plain": (pow, (2, 5), {}),
        "future": (sum, ([tablestack.TaskId("plain"), 1],), {}),
        "constant": (len, (bytes(5000),), {}),
        "state": (count, (Sample(), 10), {}),
        "pieces": (count, (large, 20), {"again": large}),
        "array": (lambda it: int(it.sum()), (numpy.arange(10_000),), {}),
        "references": (sizes.get, (MISSING,), {}),
        "callback": (lambda it: MISSING and it(), (lambda limit=MISSING: limit is MISSING,), {}),
        **{f"draw/{n}": (lambda it: (RNG.random(), it()), (draw_other,), {}) for n in range(2)},
    }


class Recorder:
    def __init__(self):
        self.constants, self.tasks = [], []

    def add_constant(self, id, bytes):
        self.constants.append((id, bytes))


if __name__ == "__main__":
    recorder = Recorder()
    caller = calls.Caller(
        recorder, lambda it: it.id if isinstance(it, tablestack.TaskId) else None, b"", False
    )
    for id, (function, args, kwargs) in make_calls().items():
        (call, _), after = caller.call(function, args, kwargs, calls.DEFAULTS)
        recorder.tasks.append((id, call, after))
    with tablestack.LocalCluster(stores=1) as cluster, cluster.executor() as job:
        for constant in recorder.constants:
            job._native.add_constant(*constant)
        for id, call, after in recorder.tasks:
            job._native.add(id, (call, []), after, calls.DEFAULTS.needs)
        results = {id: job.future(id).result() for id, *_ in recorder.tasks}
    recorded = {"python": sys.version_info[:2], "results": results, **vars(recorder)}
    recorded["exception"] = pickling.dump_in_one_pickle(Rejected("s1"))
    recorded["value"] = pickling.dump_value((numpy.arange(10_000), lambda it: it + 1))
    Path(sys.argv[1]).write_bytes(zlib.compress(pickle.dumps(recorded)))
    print(results)
