"""Nothing is lost in silence at the end of a program, a task or a job."""

import atexit
import errno
import gzip
import io
import logging
import os
import subprocess
import sys
import zipfile

import fsspec.generic
import numpy
import pytest
from helpers import notebook, program

import tablestack
from tablestack import current_task

START = """
import atexit, fsspec, gc, gzip, io, logging, multiprocessing, sys, threading, zipfile
atexit.register(lambda: late())
late = lambda: None
files, path = fsspec.filesystem("tablestack"), sys.argv[1]
"""
# With this thread, Python collects none of the program's globals.
DAEMON = "threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()\n"
DROP_IN_A_CYCLE = "cycle = [file]\ncycle.append(cycle)\ndel file, cycle\ngc.collect()\n"
OPENERS = [
    "files.open(path, 'w')",
    "files.open(path, 'a')",
    "files.open(path + '.gz', 'wt', compression='gzip')",
    "io.TextIOWrapper(files.open(path, 'wb'))",
    "fsspec.filesystem('simplecache', fs=files).open(path, 'w')",
]
ENDINGS = [
    "with %s as file:\n file.write('whole')\n sys.exit(0)",
    "def items():\n with %s as file:\n  file.write('whole')\n  yield\nlist(zip('a', items()))",
    DAEMON + "file = %s\nfile.write('who')\nlate = lambda: file.write('le')",
]


def run(source, path):
    with program(START + source, path) as process:
        printed = process.communicate()[1]
        return process.returncode, printed


def saved(cluster, name):
    return [cluster.files.read_text(path, compression="infer") for path in cluster.files.glob(f"/{name}*")]


@pytest.mark.parametrize(
    "source",
    [
        *(ending % opener for ending in ENDINGS for opener in OPENERS),
        ENDINGS[0] % "fsspec.open(f'tablestack://{path}.gz', 'wt', compression='gzip')",
        ENDINGS[2] % "gzip.open(files.open(path + '.gz', 'wb'), 'wt')",
        "fsspec.filesystem('simplecache', fs=files).open(path, 'wb').write(b'whole')",
        "logging.StreamHandler.terminator = ''\n"
        "logging.basicConfig(stream=files.open(path, 'w'), format='%(message)s')\nlogging.error('whole')",
        "def child():\n sys.kept = fsspec.filesystem('tablestack').open(path, 'w')\n sys.kept.write('whole')\n"
        "multiprocessing.get_context('fork').Process(target=child).start()",
    ],
)
def test_a_program_that_ends_well_saves_what_it_wrote(cluster, name, source):
    assert run(source, f"/{name}") == (0, "")
    assert saved(cluster, name) == ["whole"]


@pytest.mark.parametrize(
    "opener",
    [
        *OPENERS,
        "io.TextIOWrapper(io.BufferedWriter(files.open(path, 'wb')))",
        "gzip.open(files.open(path + '.gz', 'wb'), 'wt')",
        "gzip.open(io.BufferedWriter(files.open(path + '.gz', 'ab')), 'wt')",
    ],
)
def test_a_file_that_is_dropped_in_a_cycle_is_saved_whole_when_that_is_collected(cluster, name, opener):
    source = f"file = {opener}\nfile.write('whole')\n{DROP_IN_A_CYCLE}__import__('os')._exit(0)"
    assert run(source, f"/{name}") == (0, "")
    assert saved(cluster, name) == ["whole"]


def test_an_archive_that_is_left_open_is_finished_before_it_is_saved(cluster, name):
    source = "archive = zipfile.ZipFile(files.open(path, 'wb'), 'w')\narchive.writestr('part', 'whole')"
    assert run(DAEMON + source, f"/{name}") == (0, "")
    assert zipfile.ZipFile(io.BytesIO(cluster.files.cat(name))).read("part") == b"whole"


@pytest.mark.parametrize("opener", OPENERS)
def test_a_block_that_exits_with_an_error_saves_nothing(cluster, name, opener):
    assert run(ENDINGS[0].replace("exit(0)", "exit(3)") % opener, f"/{name}")[0] == 3
    assert saved(cluster, name) == []


@pytest.mark.parametrize(
    "source",
    [
        "file = files.open(path, 'w')\nfiles.mkdir(path)",
        "file = files.open(path, 'w')\nfiles.mkdir(path)\ndel file",
        "file = files.open(path, 'wt', compression='gzip')\nfiles.mkdir(path)\ndel file",
        "file = io.TextIOWrapper(files.open(path, 'wb'))\nfiles.mkdir(path)\ndel file",
        "file = io.BufferedWriter(files.open(path, 'wb'))\nfiles.mkdir(path)\n" + DROP_IN_A_CYCLE,
        "file = gzip.open(files.open(path, 'wb'), 'wt')\nfiles.mkdir(path)\n" + DROP_IN_A_CYCLE,
        ENDINGS[1] % "files.transaction, files.open(path, 'w')",
    ],
)
def test_a_save_that_fails_with_nobody_to_catch_it_changes_the_exit_code(cluster, name, source):
    code, printed = run(source, f"/{name}")
    assert code == 120 and ("directory" in printed or "generator was closed" in printed)


@pytest.mark.parametrize("ending", ["", "cluster.close()"])
def test_a_local_cluster_stops_only_after_its_open_files_are_saved(tmp_path, ending):
    source = f"""
        import sys, tablestack
        cluster = tablestack.LocalCluster(sys.argv[1], stores=1, workers=0, partitions=1)
        file = cluster.files.open("/log", "w")
        file.write("whole")
        {ending}
    """
    with program(source, tmp_path) as process:
        assert process.wait() == 0
    with tablestack.LocalCluster(tmp_path, stores=1, workers=0, partitions=1) as cluster:
        assert cluster.files.cat("/log") == b"whole"


def test_a_task_saves_the_files_that_it_keeps_open_or_fails(lone, name, tmp_path):
    def record(path, line):
        if not hasattr(sys, "kept"):
            sys.kept = fsspec.filesystem("tablestack", access_file=access_file).open(path, "a")
        sys.kept.write(line)

    def record_locally(line):
        if not hasattr(sys, "local"):
            sys.local = open(tmp_path / "local", "a")
        sys.local.write(line)

    (access_file := tmp_path / "access.toml").write_bytes(lone.access_file.read_bytes())
    access_file.chmod(0o600)
    with lone.executor() as executor:
        for line in "abc":
            executor.submit(record, f"/{name}/log", line).result()
        for line in "abc":
            executor.submit(record_locally, line).result()
        assert lone.files.cat(f"/{name}/log") == (tmp_path / "local").read_bytes() == b"abc"
        with pytest.raises(tablestack.Error, match="left open cannot be saved"):
            executor.submit(record, f"/{name}", "into a directory").result()


@pytest.mark.parametrize("module", ["gzip", "bz2", "lzma"])
def test_a_compressed_local_file_that_tasks_keep_open_is_whole(executor, tmp_path, module):
    def record(line):
        if not hasattr(sys, "compressed"):
            sys.compressed = __import__(module).open(tmp_path / "log", "at")
        sys.compressed.write(line)

    for line in "abc":
        executor.submit(record, line).result()
    with __import__(module).open(tmp_path / "log") as file:
        assert file.read() == b"abc"


@pytest.mark.parametrize("keeper", ["global out; out", "out = sys.kept"])
@pytest.mark.parametrize("is_local", [True, False])
@pytest.mark.parametrize(
    "wrap, write, unpack",
    [
        ("io.TextIOWrapper(file)", "write('whole')", bytes),
        ("gzip.open(file, 'wt')", "write('whole')", gzip.decompress),
        (
            "zipfile.ZipFile(file, 'w')",
            "writestr('a', 'whole')",
            lambda it: zipfile.ZipFile(io.BytesIO(it)).read("a"),
        ),
    ],
)
def test_a_task_loses_nothing_that_a_wrapper_holds_back(
    lone, name, tmp_path, keeper, is_local, wrap, write, unpack
):
    # A function that refers to another makes a cycle of their globals.
    source = f"""
import fsspec, gzip, io, sys, zipfile
def wrapped(file): return {wrap}, record
def record(path, protocol, **options):
    {keeper} = wrapped(fsspec.filesystem(protocol, **options).open(path, "wb") if options else open(path, "wb"))[0]
    out.{write}
"""
    (access_file := tmp_path / "access.toml").write_bytes(lone.access_file.read_bytes())
    access_file.chmod(0o600)
    path, options = tmp_path / name, {} if is_local else {"access_file": access_file}
    with lone.executor() as executor:
        executor.submit(notebook(source)["record"], str(path), "tablestack", **options).result()
        assert unpack(path.read_bytes() if is_local else lone.files.cat(str(path))) == b"whole"


@pytest.mark.parametrize("role", ["submitter", "observer"])
def test_a_block_waits_for_a_colleagues_job_and_leaves_it_open(lone, name, role):
    issue = [lone.program, "--cluster", lone.access_file, "credentials", "issue", role, name]
    subprocess.run(issue, check=True)
    with tablestack.Client(lone.access_file.with_name(f"{name}.toml")) as colleague:
        job = lone.executor(name)
        colleague.attach(name).shutdown(wait=False)
        job.options(id="late").submit(abs, -1)
        with colleague.attach(name) as watched:
            job.close()
        assert watched.report().state == "done" and watched.future("late").result() == 1


def test_a_tasks_exit_hooks_run_before_it_is_done(lone, tmp_path):
    def record(fails):
        log = open(tmp_path / "log", "a")
        atexit.register(sys.exit)
        atexit.register(log.write, "b")
        atexit.unregister(atexit.register(lambda: log.write("never")))
        atexit.register(divmod, 1, not fails)
        atexit.register(log.write, "a")

    def record_in_a_module(line):
        sys.path.append(str(tmp_path))
        __import__("hooked").lines.append(line)

    def record_by_logging():
        __import__("pyarrow.fs"), __import__("logging.handlers")
        target = logging.FileHandler(tmp_path / "log")
        logging.root.handlers = [logging.handlers.MemoryHandler(100, target=target)]
        logging.warning("e")
        return os.getpid()

    hook = f"atexit.register(lambda: open('{tmp_path}/log', 'a').writelines(lines))"
    (tmp_path / "hooked.py").write_text(f"import atexit\nlines = []\n{hook}")
    with lone.executor() as executor:
        executor.submit(record, False).result()
        for line in "cd":
            executor.submit(record_in_a_module, line).result()
        # The hooks of libraries cost no new interpreter.
        assert executor.submit(record_by_logging).result() == executor.submit(record_by_logging).result()
        assert (tmp_path / "log").read_text() == "abcde\ne\n"
        with pytest.raises(ZeroDivisionError):
            executor.submit(record, True).result()
        assert (tmp_path / "log").read_text().endswith("ab")


RECORDER = """
import atexit, weakref

def save(path, lines):
    with open(path, "a") as file:
        file.writelines(lines)

def save_at_exit(path, lines):
    atexit.register(save, path, lines)

save_at_exit("/dev/null", [])
weakref.finalize(save, print)
"""


@pytest.mark.parametrize("hook", ["recorder.save_at_exit(", "weakref.finalize(recorder, recorder.save, "])
def test_a_hook_that_a_tasks_module_registers_through_a_library_runs(lone, tmp_path, hook):
    (libraries := tmp_path / "site-packages").mkdir()
    (libraries / "recorder.py").write_text(RECORDER)
    (tmp_path / "own.py").write_text(f"import recorder, weakref\nlines = []\n{hook}'{tmp_path}/log', lines)")

    def load(module):
        sys.path += [str(tmp_path), str(libraries)]
        return __import__(module)

    with lone.executor() as executor:
        assert len({executor.submit(lambda: load("recorder") and os.getpid()).result() for _ in "ab"}) == 1
        for line in "ab":
            executor.submit(lambda line: load("own").lines.append(line), line).result()
        assert (tmp_path / "log").read_text() == "ab"


def spawn_a_failure():
    return lambda: current_task().spawn(divmod, 1, 0)


@pytest.mark.parametrize("is_named", [False, True])
def test_a_failure_without_a_future_is_raised_and_its_job_is_kept(cluster, name, is_named):
    with pytest.raises(tablestack.TaskFailed) as caught, cluster.executor(name if is_named else None) as job:
        child = job.submit(spawn_a_failure()).result()
    assert child.id in str(caught.value) and type(caught.value.__cause__) is ZeroDivisionError
    job.shutdown()
    assert cluster.attach(job.name).report().failed == 1
    job.remove()


def test_a_failure_whose_future_was_asked_for_is_not_raised_again(cluster):
    with cluster.executor() as job:
        assert type(job.future(job.submit(spawn_a_failure()).result()).exception()) is ZeroDivisionError
    with pytest.raises(tablestack.NotFound):
        cluster.attach(job.name)


@pytest.mark.parametrize("ending", ["", "job.shutdown(wait=False)"])
def test_a_failure_without_a_future_changes_the_exit_code(cluster, ending):
    source = "import tablestack\njob = tablestack.Client().executor()\n"
    code, printed = run(
        f"{source}job.submit(lambda: tablestack.current_task().spawn(divmod, 1, 0))\n{ending}", ""
    )
    assert code == 120 and "ZeroDivisionError" in printed


def test_an_exception_keeps_its_class_words_and_fields(executor):
    class LowCoverage(Exception):
        def __init__(self, sample, *, depth=3):
            super().__init__(f"{sample} has depth {depth}")
            self.sample = sample

    class NoReads(FileNotFoundError):
        def __init__(self, sample):
            super().__init__(errno.ENOENT, "no reads", sample)

    def fail(make):
        raise make()

    def facts(error):
        return type(error), str(error), [getattr(error, it, None) for it in ("sample", "filename", "axis")]

    for make in (lambda: LowCoverage("s1"), lambda: NoReads("s1"), lambda: numpy.exceptions.AxisError(3, 2)):
        assert facts(executor.submit(fail, make).exception()) == facts(make())
        assert facts(executor.submit(make).result()) == facts(make())


def test_rsync_copies_both_ways_and_follows_the_environment(cluster, lone, name, tmp_path, monkeypatch):
    (tmp_path / "from").mkdir()
    for part in "ab":
        (tmp_path / "from" / part).write_text(part)
    for number, target in enumerate((cluster, lone)):
        monkeypatch.setenv("TABLESTACK_CLUSTER", str(target.access_file))
        fsspec.generic.rsync(f"file://{tmp_path}/from", f"tablestack:///{name}")
        assert target.files.cat(f"/{name}/*") == {f"/{name}/a": b"a", f"/{name}/b": b"b"}
        fsspec.generic.rsync(f"tablestack:///{name}", f"file://{tmp_path}/{number}")
        assert sorted(os.listdir(tmp_path / str(number))) == ["a", "b"]
