"""A function that leaves output unflushed is done only once that is written, as at a program's exit, or else fails."""

import dbm.dumb
import gzip
import io
import os
import shelve
import subprocess
import sys
import zipfile

import pyarrow.parquet
import pytest
from helpers import is_alive, notebook, program, until

import tablestack

IMPORTS = (
    "import csv, ctypes, fsspec, functools, gzip, io, logging, mmap, os, shelve, sys, threading, zipfile\n"
)
ARROW = "import pyarrow.parquet; table = pyarrow.table({'word': ['whole']}); "
C = "c = ctypes.CDLL(None); c.fopen.restype = c.mmap.restype = ctypes.c_void_p; "
FOOTER = """
class Footer:
    def __init__(self, file): self.file = file
    def __del__(self): self.file.write(b"le")
class Closer(Footer):
    def close(self): self.file.write(b"le")
    def __del__(self): self.close()
class Batch(Footer):
    def close(self): self.file.close()
    def __del__(self): self.file.write(b"le"); self.close()
class Distant:
    def __init__(self, file): self.files = [file]
    def __del__(self): self.files[0].write(b"le")
class Shouting(io.TextIOWrapper): pass
def stream(path): return fsspec.open(path, "wb").open() if "://" in path else open(path, "wb")
"""


def parquet(data):
    return pyarrow.parquet.read_table(io.BytesIO(data))["word"][0].as_py().encode()


def unzip(data):
    return zipfile.ZipFile(io.BytesIO(data)).read("a")


DISTANT = "out = Distant(stream(path)); out.files[0].write(b'who')"
# Each leaves `out` open, on a local file or on one of the cluster. With it comes the way to read that file.
WRITERS = {
    "text": ("out = io.TextIOWrapper(stream(path)); out.write('whole')", bytes),
    "subclass": ("out = Shouting(stream(path)); out.write('whole')", bytes),
    "gzip": ("out = gzip.GzipFile(fileobj=stream(path), mode='wb'); out.write(b'whole')", gzip.decompress),
    "inner first": (
        "out = [stream(path)]; out.append(gzip.open(out[0], 'wt')); out[1].write('whole')",
        gzip.decompress,
    ),
    "own wrapper": ("out = Closer(stream(path)); out.file.write(b'who')", bytes),
    "finalizer": ("out = Footer(stream(path)); out.file.write(b'who')", bytes),
    "finalizer on gzip": (
        "out = Footer(gzip.open(stream(path), 'wb')); out.file.write(b'who')",
        gzip.decompress,
    ),
    "finalizer beyond close": ("out = Batch(stream(path)); out.file.write(b'who')", bytes),
    "distant finalizer": (DISTANT, bytes),
    "distant finalizer on gzip": (
        DISTANT.replace("stream(path)", "gzip.open(stream(path), 'wb')"),
        gzip.decompress,
    ),
    "zip": ("out = zipfile.ZipFile(stream(path), 'w'); out.writestr('a', 'whole')", unzip),
    "arrow": (
        ARROW + "out = pyarrow.CompressedOutputStream(stream(path), 'gzip'); out.write(b'whole')",
        gzip.decompress,
    ),
    "arrow on gzip": (
        ARROW
        + "out = pyarrow.output_stream(gzip.open(stream(path), 'wb'), buffer_size=99); out.write(b'whole')",
        gzip.decompress,
    ),
    "parquet on a stream": (
        ARROW + "out = pyarrow.parquet.ParquetWriter(stream(path), table.schema); out.write(table)",
        parquet,
    ),
    "parquet on a path": (
        ARROW + "out = pyarrow.parquet.ParquetWriter(path, table.schema, filesystem="
        "fsspec.filesystem('tablestack') if '://' in path else None); out.write(table)",
        parquet,
    ),
}
LOCAL_WRITERS = {
    "plain": ("out = open(path, 'w'); out.write('whole')", bytes),
    "unbuffered gzip": ("out = gzip.open(open(path, 'wb', 0), 'wb'); out.write(b'whole')", gzip.decompress),
    "c": (C + "out = ctypes.c_void_p(c.fopen(path.encode(), b'w')); c.fputs(b'whole', out)", bytes),
    "map": (
        "file = open(path, 'w+b'); file.truncate(5); out = mmap.mmap(file.fileno(), 5); out[:] = b'whole'",
        bytes,
    ),
    "map of c": (
        C + "file = open(path, 'w+b'); file.truncate(5); "
        "out = c.mmap(None, ctypes.c_size_t(5), 3, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)); "
        "file.close(); ctypes.memmove(out, b'whole', 5)",
        bytes,
    ),
}
KEEPERS = {
    "module": "def write(path):\n global out\n {}",
    "thread": "def idle(): threading.Event().wait()\n"
    "def write(path):\n global out\n threading.Thread(target=idle, daemon=True).start()\n {}",
    "cache": "@functools.cache\ndef made(path):\n {}\n return out\ndef write(path): made(path)",
}


def module_with(writer, keeper="module"):
    return IMPORTS + FOOTER + KEEPERS[keeper].format(writer)


@pytest.fixture
def load(tmp_path, name, monkeypatch):
    """Imports a source as one of this program's own modules."""

    def load(source):
        (tmp_path / f"m{name}.py").write_text(source)
        monkeypatch.syspath_prepend(tmp_path)
        return __import__(f"m{name}")

    yield load
    sys.modules.pop(f"m{name}", None)


@pytest.fixture(scope="module")
def mount(cluster, tmp_path_factory):
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("needs /dev/fuse")
    folder, scratch = tmp_path_factory.mktemp("mount"), tmp_path_factory.mktemp("scratch")
    command = [cluster.program, "--cluster", cluster.access_file, "mount", folder, "--scratch", scratch]
    with subprocess.Popen(command) as process:
        try:
            until(lambda: folder.is_mount() or process.poll() is not None)
            assert folder.is_mount()
            yield folder
        finally:
            # An idle interpreter may still have a file open there.
            process.kill()
            subprocess.run(["fusermount3", "-uz", folder], check=True)


@pytest.mark.parametrize("keeper", KEEPERS)
@pytest.mark.parametrize("kind", {**WRITERS, **LOCAL_WRITERS})
def test_a_kept_writer_leaves_a_whole_local_file(cluster, load, tmp_path, kind, keeper):
    writer, read = {**WRITERS, **LOCAL_WRITERS}[kind]
    module = load(module_with(writer, keeper))
    with cluster.executor() as executor:
        executor.submit(module.write, str(tmp_path / "out")).result()
        assert read((tmp_path / "out").read_bytes()) == b"whole"


def test_an_installed_packages_kept_writer_is_finished_though_logging_keeps_its_globals(lone, tmp_path):
    handler = (
        "\nclass Handler(logging.Handler):\n def emit(self, _): pass\nlogging.root.addHandler(Handler())"
    )
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "installed_writer.py").write_text(module_with(WRITERS["parquet on a path"][0]) + handler)

    class Write:
        """Stands for the function, which this program cannot import."""

        def __reduce__(self):
            return eval, (
                f"__import__('sys').path.append('{installed}') or __import__('installed_writer').write",
            )

        def __call__(self): ...

    with lone.executor() as executor:
        executor.submit(Write(), str(tmp_path / "out")).result()
        assert parquet((tmp_path / "out").read_bytes()) == b"whole"


@pytest.mark.parametrize("kind", ["parquet on a path", "c", "map", "map of c", "plain"])
def test_a_kept_writer_leaves_a_whole_file_on_the_mount(cluster, load, mount, name, kind):
    writer, read = {**WRITERS, **LOCAL_WRITERS}[kind]
    module = load(module_with(writer))
    with cluster.executor() as executor:
        executor.submit(module.write, str(mount / name)).result()
        assert read(cluster.files.cat(f"/{name}")) == b"whole"


@pytest.mark.parametrize("keeper", KEEPERS)
@pytest.mark.parametrize("kind", WRITERS)
def test_a_kept_writer_leaves_a_whole_cluster_file(cluster, load, name, kind, keeper):
    writer, read = WRITERS[kind]
    module = load(module_with(writer, keeper))
    with cluster.executor() as executor:
        executor.submit(module.write, f"tablestack:///{name}").result()
        assert read(cluster.files.cat(f"/{name}")) == b"whole"


@pytest.mark.parametrize("is_local", [True, False])
@pytest.mark.parametrize("kind", WRITERS)
def test_a_writer_in_a_travelling_functions_globals_leaves_a_whole_file(
    executor, cluster, tmp_path, kind, is_local
):
    (writer, read), path = WRITERS[kind], tmp_path / "out"
    write = notebook(module_with(writer + "; write"))["write"]
    executor.submit(write, str(path) if is_local else f"tablestack://{path}").result()
    assert read(path.read_bytes() if is_local else cluster.files.cat(str(path))) == b"whole"


@pytest.mark.parametrize("kind", WRITERS)
def test_a_programs_kept_writer_leaves_a_whole_cluster_file(cluster, name, kind):
    writer, read = WRITERS[kind]
    with program(module_with(writer) + "\nwrite(sys.argv[1])", f"tablestack:///{name}") as process:
        assert (process.communicate()[1], process.returncode) == ("", 0)
    assert read(cluster.files.cat(f"/{name}")) == b"whole"


# No exit of Python destroys this writer.
UNDYING = WRITERS["arrow"][0] + "; ctypes.pythonapi.Py_IncRef(ctypes.py_object(out))"


@pytest.mark.parametrize("writer", [UNDYING, DISTANT + "; ctypes.pythonapi.Py_IncRef(ctypes.py_object(out))"])
def test_a_cluster_file_that_cannot_be_finished_fails_its_task_and_replaces_nothing(
    cluster, load, name, writer
):
    module = load(module_with(writer))
    cluster.files.pipe(f"/{name}", b"old")
    with cluster.executor() as executor:
        error = executor.submit(module.write, f"tablestack:///{name}").exception()
    assert "and then the file" in str(error) and cluster.files.cat(f"/{name}") == b"old"


def test_a_finalizer_finds_the_globals_that_follow_its_own(cluster, load, tmp_path):
    module = load(
        "import os\nout = None\nwords = [b'whole']\nclass Out:\n def __del__(self): os.write(self.fd, *words)\n"
        "def write(path):\n global out\n out = Out()\n out.fd = os.open(path, os.O_CREAT | os.O_WRONLY)"
    )
    with cluster.executor() as executor:
        executor.submit(module.write, str(tmp_path / "out")).result()
        assert (tmp_path / "out").read_bytes() == b"whole"


def test_a_finalizer_that_closes_its_local_cluster_runs_once(tmp_path):
    shape = {"stores": 1, "workers": 0, "partitions": 1}

    class Owner:
        def __init__(self):
            self.cluster = tablestack.LocalCluster(tmp_path, **shape)
            self.file = self.cluster.files.open("/log", "wb")

        def close(self):
            self.file.write(b"once")
            self.cluster.close()

        def __del__(self):
            self.close()

    Owner()
    with tablestack.LocalCluster(tmp_path, **shape) as cluster:
        assert cluster.files.cat("/log") == b"once"


def test_a_program_does_not_save_a_file_that_compiled_code_still_holds(cluster, name):
    cluster.files.pipe(f"/{name}", b"old")
    with program(module_with(UNDYING) + "\nwrite(sys.argv[1])", f"tablestack:///{name}") as process:
        assert "compiled code" in process.communicate()[1] and process.returncode == 120
    assert cluster.files.cat(f"/{name}") == b"old"


def test_closing_a_local_cluster_saves_the_file_of_a_running_function(tmp_path):
    shape = {"stores": 1, "workers": 0, "partitions": 1}
    with tablestack.LocalCluster(tmp_path, **shape) as cluster:
        file = gzip.open(raw := cluster.files.open("/log", "wb"), "wt")
        file.write("whole")
    with tablestack.LocalCluster(tmp_path, **shape) as cluster:
        assert raw.closed and gzip.decompress(cluster.files.cat("/log")) == b"whole"


@pytest.mark.parametrize("writeback", [False, True])
def test_a_kept_shelf_has_the_changes_of_each_task(cluster, load, tmp_path, writeback):
    change = "shelf['list'].append(word)" if writeback else "shelf['list'] += [word * 999]"
    module = load(
        f"import dbm.dumb, functools, shelve\n@functools.cache\n"
        f"def opened(path): return shelve.Shelf(dbm.dumb.open(path), writeback={writeback})\n"
        f"def add(path, word):\n shelf = opened(path)\n {change}"
    )
    with shelve.Shelf(dbm.dumb.open(path := str(tmp_path / "shelf"))) as shelf:
        shelf["list"] = []
    with cluster.executor() as executor:
        for word in "ab":
            executor.submit(module.add, path, word).result()
        with shelve.open(path, "r") as shelf:
            assert [word[0] for word in shelf["list"]] == ["a", "b"]


@pytest.mark.parametrize("ending", ["raise", "kill"])
def test_output_is_written_though_leftovers_are_killed(cluster, load, tmp_path, ending):
    leave = (
        "threading.Thread(target=threading.Event().wait).start(); import multiprocessing, time; "
        "(child := multiprocessing.Process(target=time.sleep, args=[999])).start(); "
        "open(path + '.pid', 'w').write(str(child.pid)); "
    )
    module = load(module_with(leave + LOCAL_WRITERS["c"][0] + ("; 1 / 0" if ending == "raise" else "")))
    with cluster.executor() as executor:
        future = executor.options(leftovers="kill" if ending == "kill" else "wait").submit(
            module.write, str(tmp_path / "out")
        )
        assert type(future.exception()) is (ZeroDivisionError if ending == "raise" else type(None))
        assert (tmp_path / "out").read_bytes() == b"whole"
        assert not is_alive((tmp_path / "out.pid").read_text())


@pytest.mark.parametrize("kind", ["plain", "gzip", "subclass"])
def test_a_kept_file_that_cannot_be_flushed_fails_its_task(cluster, load, tmp_path, kind):
    limit = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2, 2)); "
    module = load(module_with(limit + {**WRITERS, **LOCAL_WRITERS}[kind][0]))
    with cluster.executor() as executor:
        assert "too large" in str(executor.submit(module.write, str(tmp_path / "out")).exception())


@pytest.mark.parametrize(
    "opening, line",
    [
        ("log = open(PATH, 'w')", "log.write('a\\n')"),
        ("log = open(PATH, 'wb')", "log.write(b'a\\n')"),
        ("logging.basicConfig(filename=PATH, filemode='w', format='%(message)s')", "logging.error('a')"),
        ("log = gzip.open('scrap', 'wt'); source = open(__file__)", "open(PATH, 'a').write('a\\n')"),
        ("pass", "cycle = [open(PATH, 'a')]; cycle.append(cycle); cycle[0].write('a\\n')"),
    ],
)
def test_a_plain_log_is_flushed_and_costs_no_interpreter(lone, tmp_path, name, opening, line):
    source = f"{IMPORTS}PATH = '{tmp_path}/log'\n{opening}\ndef write():\n {line}\n return os.getpid()"
    (tmp_path / f"m{name}.py").write_text(source)

    def write():
        sys.path.append(str(tmp_path))
        return __import__(f"m{name}").write()

    with lone.executor() as executor:
        assert len({executor.submit(write).result() for _ in range(3)}) == 1
        assert (tmp_path / "log").read_text() == "a\n" * 3


@pytest.mark.parametrize("guard", ["", "if not self.files[0].closed: "])
def test_a_finalizer_that_outlives_its_local_cluster_fails_its_program(tmp_path, guard):
    source = (
        "import tablestack\nwith tablestack.LocalCluster(sys.argv[1], stores=1, workers=0) as cluster:\n"
        " out = Distant(gzip.open(cluster.files.open('/out', 'wb'), 'wb'))"
    )
    footer = FOOTER.replace("self.files[0].write", f"\n        {guard}self.files[0].write")
    with program(IMPORTS + footer + source, tmp_path) as process:
        assert "close its writer" in process.communicate()[1] and process.returncode == 120


def test_another_error_of_a_finalizer_fails_no_program(cluster, name):
    source = module_with(WRITERS["gzip"][0]) + "\nwrite(sys.argv[1]); broken = Footer(None)"
    with program(source, f"tablestack:///{name}") as process:
        assert "AttributeError" in process.communicate()[1] and process.returncode == 0
    assert gzip.decompress(cluster.files.cat(f"/{name}")) == b"whole"
