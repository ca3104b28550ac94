"""Generated fsspec programs must leave what they leave in local files. Arguments: the first seed, and how many.

The local side writes as a careful program does: what a block or a transaction has written counts only at its end.
It is a program, since it handles signals.
"""

import asyncio
import contextlib
import glob
import io
import os
import random
import shutil
import signal
import sys
import tempfile
import uuid
from pathlib import Path

import fsspec
import pandas

import tablestack

NAMES = ["a", "b", "d/a", "d/b", "e/a"]
PATTERNS = ["*", "*/", "d/*", "*/a", "?"]
ENDINGS = {
    "whole": lambda: None,
    "raises": lambda: {}["missing"],
    "SIGTERM": lambda: signal.raise_signal(signal.SIGTERM),
    "SIGINT": lambda: signal.raise_signal(signal.SIGINT),
}
WAYS = ["open", "url", "wrapper", "stack", "async", "handled", "pandas"]


class Local:
    def __init__(self, top):
        self.top, self.staged = Path(top), None

    def write(self, name, mode, way, text, ending):
        ENDINGS[ending]()
        if self.staged is not None:
            return self.staged.append((name, mode, way, text, "whole"))
        (self.top / name).parent.mkdir(exist_ok=True)
        with open(self.top / name, mode) as file:
            file.write(text)

    @contextlib.contextmanager
    def transaction(self):
        self.staged = staged = []
        try:
            yield
        finally:
            self.staged = None
        for write in staged:
            self.write(*write)

    def carry(self, verb, source, target):
        (self.top / source).stat()
        (self.top / target).parent.mkdir(exist_ok=True)
        (os.rename if verb == "mv" else shutil.copy)(self.top / source, self.top / target)

    def remove(self, pattern):
        if not (found := glob.glob(f"{self.top}/{pattern}")):
            raise FileNotFoundError
        for path in found:
            (shutil.rmtree if os.path.isdir(path) else os.remove)(path)

    def contents(self):
        return {str(it.relative_to(self.top)): it.read_bytes() for it in self.top.rglob("*") if it.is_file()}


class Cluster:
    def __init__(self, files):
        self.files, self.top = files, f"/{uuid.uuid4().hex}"
        files.mkdir(self.top)

    def write(self, name, mode, way, text, ending):
        url = f"tablestack://{self.top}/{name}"

        def fill(file):
            file.write(text[:3])
            ENDINGS[ending]()
            file.write(text[3:])

        async def fill_in_a_coroutine():
            async with contextlib.AsyncExitStack() as stack:
                fill(stack.enter_context(fsspec.open(url, mode)))

        class Cell:
            def __str__(self):
                fill(cell := io.StringIO())
                return cell.getvalue().strip()

        if way == "pandas":
            pandas.Series([Cell()]).to_csv(url, mode=mode, header=False, index=False)
        elif way == "async":
            asyncio.run(fill_in_a_coroutine())
        elif way in ("stack", "handled"):
            with contextlib.ExitStack() as stack:
                fill(stack.enter_context(fsspec.open(url, mode)))
                if way == "handled":
                    stack.enter_context(contextlib.suppress(KeyError))
                    raise KeyError
        elif way == "wrapper":
            with io.TextIOWrapper(self.files.open(url, f"{mode}b")) as file:
                fill(file)
        else:
            with (fsspec if way == "url" else self.files).open(url, mode) as file:
                fill(file)

    def transaction(self):
        return self.files.transaction

    def carry(self, verb, source, target):
        source, target = f"{self.top}/{source}", f"{self.top}/{target}"
        if verb != "get and put":
            return getattr(self.files, verb)(source, target)
        with tempfile.TemporaryDirectory() as folder:
            self.files.get(source, f"{folder}/copy")
            self.files.put(f"{folder}/copy", target)

    def remove(self, pattern):
        self.files.rm(f"{self.top}/{pattern}", recursive=True)

    def contents(self):
        return {it.removeprefix(f"{self.top}/"): self.files.cat_file(it) for it in self.files.find(self.top)}


def generate_ending(dice):
    return dice.choice([*ENDINGS, *["whole"] * 6])


def generate_write(dice):
    text = "line" * dice.choice([1, 20_000]) + f"{dice.random()}\n"
    return dice.choice(NAMES), dice.choice("wa"), dice.choice(WAYS), text, generate_ending(dice)


def step(side, dice):
    """Returns the class of what it has raised."""
    try:
        kind = dice.choices(["write", "transaction", "carry", "remove"], [5, 2, 2, 1])[0]
        if kind == "write":
            side.write(*generate_write(dice))
        elif kind == "transaction":
            with side.transaction():
                for _ in range(dice.randrange(4)):
                    with contextlib.suppress(*dice.choice([[], [KeyError]])):
                        side.write(*generate_write(dice))
                ENDINGS[generate_ending(dice)]()
        elif kind == "carry":
            side.carry(dice.choice(["mv", "copy", "get and put"]), *dice.sample(NAMES, 2))
        else:
            side.remove(dice.choice(PATTERNS))
    except (KeyError, FileNotFoundError, SystemExit, KeyboardInterrupt) as error:
        return type(error)


def interrupt(*_):
    """asyncio would replace Python's own handler."""
    raise KeyboardInterrupt


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    signal.signal(signal.SIGINT, interrupt)
    (first, count), files = map(int, sys.argv[1:]), tablestack.Client().files
    for seed in range(first, first + count):
        with tempfile.TemporaryDirectory() as folder:
            sides = Local(folder), Cluster(files)
            for number in range(12):
                usual, ours = ((step(it, random.Random(f"{seed} {number}")), it.contents()) for it in sides)
                assert ours == usual, f"seed {seed}, step {number}: {usual!s:.500} locally, but {ours!s:.500}"
