"""A finalizer that looks whether its file is still open writes what it would under plain Python on a local disk."""

import gzip
import sys
import zlib

import pytest
from helpers import notebook, program

LIBRARY = """
def end(file):
    if not file.closed:
        file.write(b"le")
        file.close()
class Listed:
    def __init__(self, file): self.files = [file]
    def __del__(self): end(self.files[0])
class Closable:
    def __init__(self, file): self.file = file
    def close(self): self.file.close()
    def __del__(self): end(self.file)
class Watcher:
    def __del__(self, end=end): end(kept[0])
kept = []
def end_kept(): end(kept[0])
"""
SOURCE = """
import fsspec, gzip, os, sys, threading, types
{library}
class Nested:
    def __init__(self, file): self.state = types.SimpleNamespace(files=dict(a=(file,)))
    def __del__(self): end(self.state.files["a"][0])
class Calling:
    def __init__(self, file): self.end = lambda: end(file)
    def __del__(self): self.end()
class Global:
    def __del__(self): end(logs[0])
class Naming:
    def __del__(self): end(log)
class Asking:
    def __del__(self): self.library.end_kept()
class Outer:
    def __init__(self, file): self.parts = [Listed(file)]
    def __del__(self): self.parts[0].files[0].write(b"o")
def suspended(files):
    try:
        yield
    finally:
        end(files[0])
def write(path):
    global out, logs, log
    # Python finalizes its globals in the order of their making.
    early = Naming() if "early" in {owner!r} else None
    file = fsspec.open(path, "wb").open() if "://" in path else open(path, "wb")
    file = {wrapped}
    file.write(b"wh")
    {owner}
"""
OWNERS = {
    "list": "out = Listed(file)",
    "library": "out = __import__('footers').Listed(file)",
    "nested": "out = [Nested(file)]",
    "closure": "out = Calling(file)",
    "global": "out = Global(); logs = [file]",
    "lone global": "out, log = early, file",
    "through a library": "out = Asking(); out.library = __import__('footers'); out.library.kept[:] = [file]",
    "library's global": "out = (library := __import__('footers')).Watcher(); library.kept[:] = [file]",
    "library with close": "out = __import__('footers').Closable(file)",
    "cycle": "out = Listed(file); out.cycle = out",
    "generator": "next(out := suspended([file]))",
}
OWNERS = {kind: f"file.write(b'o'); {owner}" for kind, owner in OWNERS.items()} | {"two": "out = Outer(file)"}
WRAPPERS = {"file": bytes, "gzip.open(file, 'wb')": gzip.decompress}


@pytest.fixture
def start(tmp_path):
    """A line that lets an installed library be imported."""
    (libraries := tmp_path / "site-packages").mkdir()
    (libraries / "footers.py").write_text(LIBRARY)
    return f"sys.path.append('{libraries}'); "


def run(source, path):
    with program(source + "write(sys.argv[1])", path) as process:
        assert (process.communicate(timeout=100)[1], process.returncode) == ("", 0)


@pytest.mark.parametrize("wrapped", WRAPPERS)
@pytest.mark.parametrize("kind", OWNERS)
def test_a_guarded_finalizer_ends_its_file(cluster, start, tmp_path, name, monkeypatch, kind, wrapped):
    source = SOURCE.format(library=LIBRARY, wrapped=wrapped, owner=start + OWNERS[kind])
    (tmp_path / f"m{name}.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    functions = {"module": __import__(f"m{name}").write, "travelling": notebook(source)["write"]}
    run(source, tmp_path / "plain")
    run(source, f"tablestack:///{name}/program")
    for place, write in functions.items():
        for path in str(tmp_path / place), f"tablestack:///{name}/{place}":
            with cluster.executor() as executor:
                executor.submit(write, path).result()
    del sys.modules[f"m{name}"]
    files = {place: (tmp_path / place).read_bytes() for place in ["plain", *functions]}
    files |= cluster.files.cat([f"/{name}/{place}" for place in ["program", *functions]])
    assert {place: WRAPPERS[wrapped](data) for place, data in files.items()} == dict.fromkeys(files, b"whole")


@pytest.mark.parametrize("wrapped", WRAPPERS)
@pytest.mark.parametrize(
    "holder",
    ["os.kept = out", "threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()"],
)
def test_an_owner_that_would_outlive_pythons_exit_ends_its_file(cluster, tmp_path, name, holder, wrapped):
    """On a local disk, where Python alone decides, the gzip file stays empty."""
    source = SOURCE.format(library=LIBRARY, wrapped=wrapped, owner=f"{OWNERS['list']}; {holder}")
    run(source, tmp_path / "plain")
    run(source, f"tablestack:///{name}")
    plain = (tmp_path / "plain").read_bytes()
    assert plain in (b"", b"whole") if wrapped == "file" else zlib.decompressobj(31).decompress(plain) == b""
    assert WRAPPERS[wrapped](cluster.files.cat(f"/{name}")) == b"whole"


def test_an_owner_that_sys_keeps_ends_its_file(cluster, name):
    source = SOURCE.format(library=LIBRARY, wrapped="file", owner=f"{OWNERS['list']}; sys.kept = out")
    run(source, f"tablestack:///{name}")
    assert cluster.files.cat(f"/{name}") == b"whole"


def test_an_object_that_a_thread_still_uses_is_not_finalized(cluster, name):
    busy = """
class Busy(Listed):
    def work(self, started): started.set(); threading.Event().wait()
    def __del__(self): self.files[0].write(b"never")
"""
    owner = "threading.Thread(target=Busy(file).work, args=[it := threading.Event()], daemon=True).start(); it.wait()"
    run(SOURCE.format(library=LIBRARY + busy, wrapped="file", owner=owner), f"tablestack:///{name}")
    assert cluster.files.cat(f"/{name}") == b"wh"
