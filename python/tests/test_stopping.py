"""A block that is cut short saves nothing and says so, and one that is whole is saved."""

import asyncio
import contextlib
import gc
import io
import signal

import fsspec
import pandas
import pyarrow.fs
import pyarrow.parquet
import pytest
from helpers import program

import tablestack

START = """
import contextlib, fsspec, gzip, io, signal, sys, tablestack
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, handler := lambda *_: sys.exit(0))
files, path = fsspec.filesystem("tablestack"), sys.argv[1]
assert signal.getsignal(signal.SIGTERM) is handler
"""
OPENERS = [
    "files.open(path, 'w')",
    "fsspec.open(f'tablestack://{path}', 'w').open()",
    "io.TextIOWrapper(files.open(path, 'wb'))",
    "gzip.open(files.open(path, 'wb'), 'wt')",
    "fsspec.filesystem('simplecache', fs=files).open(path, 'w')",
]
WRITERS = [
    "with %s as file:\n file.write('half')\n stop()",
    "file = %s\nfile.write('half')\nstop()",
    "def main():\n file = %s\n file.write('half')\n stop()\nmain()",
    "file = %s\ntry:\n file.write('half')\n stop()\nfinally:\n file.close()",
]


def run(source, path):
    with program(START + source, path) as process:
        printed = process.communicate()[1]
        return process.returncode, printed


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("opener", OPENERS)
@pytest.mark.parametrize("writer", WRITERS)
def test_a_signal_puts_no_half_of_a_file_in_the_place_of_a_good_one(cluster, name, writer, opener, number):
    cluster.files.pipe(name, b"good")
    code, printed = run(f"stop = lambda: signal.raise_signal({number:d})\n{writer % opener}", f"/{name}")
    assert cluster.files.cat(name) == b"good" and code != 0 and printed


def test_an_exit_for_which_a_handler_has_asked_saves_no_half_of_a_file(cluster, name):
    source = "signal.signal(signal.SIGTERM, lambda *_: None)\nstop = lambda: (signal.raise_signal(15), sys.exit())\n"
    code, printed = run(source + WRITERS[0] % OPENERS[0], f"/{name}")
    assert code == 120 and "is not saved" in printed and not cluster.files.exists(name)


@pytest.mark.parametrize(
    "source, saved",
    [
        ("file = files.open(path, 'a')\nfile.write('new')\nsignal.raise_signal(15)", b"old new"),
        ("with files.open(path, 'w') as file:\n file.write('new')\nsignal.raise_signal(15)", b"new"),
        ("with files.open(path, 'w') as file:\n file.write('new')\n sys.exit(0)", b"new"),
        (
            "file = files.open(path, 'w')\nwith contextlib.suppress(KeyboardInterrupt):\n signal.raise_signal(2)\n"
            "file.write('new')\nfile.close()",
            b"new",
        ),
    ],
)
def test_a_signal_takes_nothing_that_is_whole(cluster, name, source, saved):
    cluster.files.pipe(name, b"old ")
    assert run(source, f"/{name}") == (0, "") and cluster.files.cat(name) == saved


@pytest.mark.parametrize("stop", ["signal.raise_signal(15)", "sys.exit(0)"])
def test_an_exit_commits_no_transaction_and_no_step(cluster, name, stop):
    code, printed = run(f"with files.transaction:\n files.pipe(path, b'first')\n {stop}", f"/{name}")
    assert code == 120 and "not committed" in printed and not cluster.files.exists(name)
    cluster.mailbox(name).send_all(["a", "b", "c"])
    code, printed = run(f"tablestack.Client().mailbox(path).serve(lambda step: {stop})", name)
    assert code == 120 and "not committed" in printed and cluster.mailbox(name).peek().waiting == 3


def test_a_parquet_writer_that_is_left_open_finishes_its_file(cluster, name):
    source = """
import pyarrow.parquet
table = pyarrow.table({"n": [1, 2, 3]})
writer = pyarrow.parquet.ParquetWriter(path, table.schema, filesystem=files)
writer.write_table(table)
"""
    assert run(source, f"/{name}") == (0, "")
    assert len(pyarrow.parquet.read_table(io.BytesIO(cluster.files.cat(name)))) == 3


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize("way", ["entered", "callback", "manager"])
def test_an_async_block_saves_its_file_unless_it_raises(cluster, name, way, fails):
    @contextlib.asynccontextmanager
    async def manager():
        file = cluster.files.open(name, "wb")
        try:
            yield file
        finally:
            await asyncio.sleep(0)
            file.close()

    async def write():
        async with contextlib.AsyncExitStack() as stack:
            if way == "entered":
                file = stack.enter_context(fsspec.open(f"tablestack:///{name}", "wb"))
            elif way == "callback":
                stack.callback((file := cluster.files.open(name, "wb")).close)
            else:
                file = await stack.enter_async_context(manager())
            file.write(b"new")
            if fails:
                raise KeyError

    cluster.files.pipe(name, b"old")
    with pytest.raises((KeyError, OSError)) if fails else contextlib.nullcontext():
        asyncio.run(write())
    assert cluster.files.cat(name) == (b"old" if fails else b"new")


@pytest.mark.parametrize("way", ["entered", "callback", "generator", "closed"])
def test_an_error_that_is_handled_inside_a_files_block_drops_nothing(cluster, name, way):
    opener = fsspec.open(f"tablestack:///{name}", "wb")

    @contextlib.contextmanager
    def tolerant():
        with opener as file, contextlib.suppress(KeyError):
            yield file

    with cluster.files.transaction, contextlib.ExitStack() as stack:
        if way == "callback":
            stack.callback((file := opener.open()).close)
        elif way == "closed":
            stack.enter_context(contextlib.suppress(KeyError))
            file = stack.enter_context(cluster.files.open(name, "wb"))
        else:
            file = stack.enter_context(opener if way == "entered" else tolerant())
        file.write(b"whole")
        if way == "closed":
            file.close()
        elif way != "generator":
            stack.enter_context(contextlib.suppress(KeyError))
        raise KeyError
    assert cluster.files.cat(name) == b"whole"


def test_a_step_that_is_committed_in_its_block_takes_effect_once(cluster, name):
    mailbox = cluster.mailbox(name)
    with mailbox.peek() as step:
        step.state = b"1"
        step.commit()
    with pytest.raises(tablestack.Error, match="committed already"), mailbox.peek() as step:
        step.commit()
        step.state = b"late"
    assert mailbox.peek().state == b"1"


@pytest.mark.filterwarnings("ignore:coroutine")
def test_a_step_consumes_nothing_that_it_has_not_worked_on(cluster, name):
    async def handle(step):
        step.state = b"handled"

    (mailbox := cluster.mailbox(name)).send_all(["a", "b"])
    with pytest.raises(TypeError, match="async"):
        mailbox.serve(handle)
    with pytest.raises(ValueError, match="given fewer"), mailbox.receive(1) as step:
        step.consume = step.waiting
    assert mailbox.peek().waiting == 2


def test_a_library_that_fails_before_it_writes_leaves_the_old_file(cluster, name):
    frame, url = pandas.DataFrame({"n": [1]}), f"tablestack:///{name}"
    cluster.files.pipe(name, b"good")
    with pytest.raises(TypeError):
        frame.to_csv(url, compression={"method": "gzip", "unknown": 1})
    assert cluster.files.cat(name) == b"good"
    frame[:0].to_csv(url, header=False)
    assert cluster.files.cat(name) == b""
    cluster.files.pipe(name, b"good")
    pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(cluster.files)).open_output_stream(f"/{name}")
    gc.collect()
    assert cluster.files.cat(name) == b""


def test_an_exit_that_passes_no_error_on_saves_no_half_of_a_file(cluster, name):
    class Owner(contextlib.AbstractContextManager):
        def __exit__(self, *_):
            stack.close()

    cluster.files.pipe(name, b"good")
    stack = contextlib.ExitStack()
    with pytest.raises(OSError, match="not saved"), Owner():
        stack.enter_context(fsspec.open(f"tablestack:///{name}", "wb")).write(b"half")
        raise KeyError
    assert cluster.files.cat(name) == b"good"
