"""Results that may surprise, and that a pool of freshly started processes gives too."""

import concurrent.futures
import contextlib
import importlib
import multiprocessing
import sys

import pytest

POOLS = ["cluster", "processes"]


@pytest.fixture(params=POOLS)
def pool(request, cluster):
    """Makes an executor. That of processes gives each call a process of its own."""
    if request.param == "cluster":
        return cluster.executor
    context = multiprocessing.get_context("spawn")

    class Fresh:
        def submit(self, *call):
            with concurrent.futures.ProcessPoolExecutor(1, context) as executor:
                return executor.submit(*call)

    return lambda: contextlib.nullcontext(Fresh())


@pytest.fixture
def module(tmp_path, name, monkeypatch):
    def make(source):
        (tmp_path / f"m{name}.py").write_text(source)
        monkeypatch.syspath_prepend(tmp_path)
        return importlib.import_module(f"m{name}")

    yield make
    del sys.modules[f"m{name}"]


def test_an_assignment_in_a_module_stays_in_the_program(pool, module):
    settings = module("CUTOFF = 1\ndef cutoff(): return CUTOFF")
    settings.CUTOFF = 7
    with pool() as executor:
        assert executor.submit(settings.cutoff).result() == 1


def test_each_import_empties_a_log_that_a_module_opens_with_w(pool, module, tmp_path):
    logger = module(f"""
import csv
file = open({str(tmp_path / "log")!r}, "w")
rows = csv.writer(file)
def note(word): rows.writerow([word]), file.flush()
""")
    logger.file.close()
    with pool() as executor:
        for word in "first", "last":
            executor.submit(logger.note, word).result()
    assert (tmp_path / "log").read_text() == "last\n"


def test_nobody_ends_an_object_that_a_daemon_thread_still_uses(pool, module, tmp_path):
    writer = module("""
import threading
class Footer:
    def __init__(self, path): self.files = [open(path, "wb", 0)]; self.files[0].write(b"who")
    def __del__(self): self.files[0].write(b"le")
def keep(path, written):
    footer = Footer(path)
    written.set(), threading.Event().wait()
def start(path):
    threading.Thread(target=keep, args=(path, written := threading.Event()), daemon=True).start()
    written.wait()
""")
    with pool() as executor:
        executor.submit(writer.start, tmp_path / "out").result()
    assert (tmp_path / "out").read_bytes() == b"who"
