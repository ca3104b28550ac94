"""Random jobs of programs and functions are edited at random, and run again with `reuse`.

Each run gives what a fresh one gives, or names a path whose removal lets it. An unchanged job reuses all that the manual
promises, and no file of the user's is lost. `SEEDS=1000` tries more jobs.
"""

import dataclasses
import hashlib
import os
import random
import re

import fsspec
import pytest

import tablestack

STEPS, ROUNDS, SOURCES = 9, 6, 2
ADVICE = re.compile(
    r"(?:would delete|and also|it reads) (/[^, ]+),|^(?:task \S+ failed: )?(/\S+): exists already"
)
SCRIPT = "sum=$(find . -type f | sort | xargs -r cksum | cksum); "


@dataclasses.dataclass
class Step:
    number: int
    is_function: bool
    word: int
    source: int | None
    parents: list
    # "file", "folder", or "part", which is a file among those that a later step gathers.
    shape: str
    gathers: bool
    # "lasting", "temporary", or "deleted" by the job's last task.
    fate: str

    def output(self):
        return f"parts/{self.number}" if self.shape == "part" else f"out/{self.number}"


def function(word, files, folders, output):
    cluster = fsspec.filesystem("tablestack")
    found = [path for folder in folders for path in cluster.find(folder)]
    seen = [(os.path.basename(path), cluster.cat_file(path)) for path in [*files, *found]]
    tablestack.current_task().write(output, hashlib.sha256(repr((word, seen)).encode()).digest())


class Pipeline:
    def __init__(self, seed):
        self.random, self.steps, self.made = random.Random(seed), [], 0
        for _ in range(STEPS):
            self.add()

    def add(self):
        draw = self.random
        is_function, gathers = draw.random() < 0.25, draw.random() < 0.25
        shape = draw.choice(["file", "part"] if is_function else ["file", "folder", "part"])
        parents = draw.sample(self.steps, min(len(self.steps), draw.randrange(3)))
        source = draw.choice([None, *range(SOURCES)])
        fate = draw.choice(["lasting"] * 6 + ["temporary", "deleted"])
        self.made += 1
        step = Step(self.made, is_function, draw.randrange(99), source, parents, shape, gathers, fate)
        # Steps are kept in an order in which they can run, so parts come before all who gather.
        if shape == "part":
            step.gathers, step.parents = False, []
        self.steps.insert(0 if shape == "part" else len(self.steps), step)

    def parts(self, step):
        return [it for it in self.steps if it.shape == "part" and step.gathers]

    def run(self, cluster, root, reuse):
        """Returns the report, and the errors of the tasks that failed."""
        with cluster.executor(reuse=reuse) as job:
            futures = {}
            for step in self.steps:
                output, parts = f"{root}/{step.output()}", self.parts(step)
                inputs = {f"{it.number}{'/' * (it.shape == 'folder')}": it.output() for it in step.parents}
                inputs |= {"parts/": "parts"} if parts else {}
                inputs |= {} if step.source is None else {"source": f"source{step.source}"}
                inputs = {name: f"{root}/{path}" for name, path in sorted(inputs.items())}
                after = [futures[it.number] for it in step.parents + parts]
                temporary = [output] * (step.fate == "temporary")
                task = job.options(id=str(step.number), after=after, temporary=temporary)
                if step.is_function:
                    folders = [path for name, path in inputs.items() if name.endswith("/")]
                    files = [path for path in inputs.values() if path not in folders]
                    futures[step.number] = task.submit(function, step.word, files, folders, output)
                    continue
                name, save = "out", "cat > out"
                if step.shape == "folder":
                    name, save = "out/", f"mkdir -p out/deep; tee out/sum > out/deep/{step.word}"
                argv = ["sh", "-c", f"{SCRIPT} echo {step.word} $sum | ({save})"]
                futures[step.number] = task.run(argv, inputs=inputs, outputs={name: output})
            deletes = [f"{root}/{step.output()}" for step in self.steps if step.fate == "deleted"]
            last = job.options(id="tidy", after=futures.values()).run(["true"], deletes=deletes)
            report = job.wait()
            errors = [str(it.exception()) for it in [*futures.values(), last] if it.exception()]
        return report, [error for error in errors if "was skipped" not in error]

    def reusable(self):
        """How many steps an unchanged job need not run."""
        rerun = set()
        for step in self.steps:
            follows = any(it.number in rerun for it in step.parents + self.parts(step))
            if follows or step.is_function or step.fate != "lasting":
                rerun.add(step.number)
        return len(self.steps) - len(rerun)

    def edit(self, files, root, users):
        draw, step = self.random, self.random.choice(self.steps)
        output, kind = f"{root}/{step.output()}", draw.randrange(7)
        if kind == 0:
            self.add()
        elif kind == 1 and len(self.steps) > 1:
            self.steps.remove(step)
            for other in self.steps:
                other.parents = [it for it in other.parents if it is not step]
        elif kind == 2:
            files.pipe_file(f"{root}/source{draw.randrange(SOURCES)}", draw.randbytes(8))
        elif kind == 3 and files.exists(output):
            files.rm(output, recursive=True)
        elif kind == 4 and files.exists(output):
            path = f"{output}/{draw.choice(['sum', 'deep/notes'])}" if step.shape == "folder" else output
            users[path] = draw.randbytes(8)
            files.pipe_file(path, users[path])
        elif kind == 5:
            step.fate = draw.choice(["lasting", "temporary", "deleted"])
        else:
            step.word += 100


def contents(files, root):
    return {path.removeprefix(root): files.cat_file(path) for path in files.find(root)}


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", "4"))))
def test_a_job_that_reuses_gives_what_a_fresh_one_gives(cluster, name, seed):
    pipeline, files, root = Pipeline(seed), cluster.files, f"/{name}/resumed"
    files.pipe({f"{root}/source{number}": b"first" for number in range(SOURCES)})
    assert pipeline.run(cluster, root, reuse=False)[1] == []
    for round in range(ROUNDS):
        users = {}
        pipeline.edit(files, root, users)
        for _ in range(STEPS):
            report, errors = pipeline.run(cluster, root, reuse=True)
            assert {path: files.cat_file(path) for path in users} == users
            if report.state == "done":
                break
            for error in errors:
                assert (advice := ADVICE.search(error)), error
                if files.exists(path := advice[1] or advice[2]):
                    files.rm(path, recursive=True)
                users.pop(path, None)
        assert report.state == "done" and not users, errors

        fresh = f"/{name}/fresh{round}"
        files.pipe({f"{fresh}/source{it}": files.cat_file(f"{root}/source{it}") for it in range(SOURCES)})
        assert pipeline.run(cluster, fresh, reuse=False)[1] == []
        expected = contents(files, fresh)
        outputs = [f"/{step.output()}" for step in pipeline.steps]
        for is_repeat in [False, True]:
            if is_repeat:
                report, errors = pipeline.run(cluster, root, reuse=True)
                assert (errors, report.reused) == ([], pipeline.reusable())
            # The old outputs of dropped steps stay.
            found = contents(files, root).items()
            is_live = re.compile(f"({'|'.join(outputs)}|/source[0-9]+)(/|$)").match
            assert {path: data for path, data in found if is_live(path)} == expected, f"round {round}"
