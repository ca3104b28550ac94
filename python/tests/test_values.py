"""Large values: each reaches a worker once, and each task has its own copy."""

import concurrent.futures
import mmap
import os
import pickle
import resource
import subprocess
import sys
import time

import fsspec
import numpy
import pandas
import pytest
from helpers import program, scalar, until

import tablestack

LONG = 300_000


def file_behind(array):
    """The inode of the file that the array maps."""
    with open("/proc/self/maps") as maps:
        for line in maps:
            low, high = (int(it, 16) for it in line.split()[0].split("-"))
            if low <= array.ctypes.data < high:
                return int(line.split()[4])


@pytest.mark.parametrize("way", ["future", "argument", "closure"])
def test_tasks_map_one_file_and_see_none_of_each_others_writes(executor, way):
    array = numpy.arange(LONG)

    def spoil(array):
        total = int(array.sum())
        array += 1
        return file_behind(array), total

    given = executor.submit(numpy.arange, LONG) if way == "future" else array
    call = (lambda: spoil(array),) if way == "closure" else (spoil, given)
    files, totals = zip(*[it.result() for it in [executor.submit(*call) for _ in range(20)]])
    assert set(totals) == {array.sum()}
    # The cluster has two workers.
    assert 0 not in files and len(set(files)) <= 2


def test_equal_arrays_stay_apart_and_one_array_stays_one(executor):
    def spoil(first, same, equal):
        first += 1
        return first is same, int(equal.sum())

    one, other = numpy.zeros(LONG), numpy.zeros(LONG)
    assert executor.submit(spoil, one, one, other).result() == (True, 0)
    one, other = executor.submit(numpy.zeros, LONG), executor.submit(numpy.zeros, LONG)
    assert executor.submit(spoil, one, one, other).result() == (True, 0)


def test_arrays_keep_their_order_flags_and_alignment_on_every_way(executor):
    def make():
        fixed = numpy.arange(LONG + 1, dtype="u1")
        fixed.flags.writeable = False
        columns = numpy.asfortranarray(numpy.arange(LONG, dtype=complex).reshape(3, -1))
        return [fixed, columns, numpy.arange(LONG)[::2], numpy.arange(3), numpy.empty(0)]

    def describe(arrays):
        return [(it.tobytes(), it.strides, it.flags.writeable, it.flags.aligned) for it in arrays]

    expected, made = describe(pickle.loads(pickle.dumps(make(), 5))), executor.submit(make)
    assert describe(made.result()) == expected
    assert executor.submit(describe, made).result() == expected
    assert executor.submit(describe, make()).result() == expected
    frame = pandas.DataFrame({"n": range(LONG), "x": 0.5, "word": "a"})
    assert executor.submit(lambda it: it, executor.submit(frame.copy)).result().equals(frame)


def test_a_class_gets_back_the_bytearray_that_it_has_wrapped(executor):
    class Wrapper:
        def __init__(self, data):
            self.data = data

        def __reduce_ex__(self, protocol):
            return type(self), (pickle.PickleBuffer(self.data),)

    made = executor.submit(lambda it: it, Wrapper(bytearray(LONG)))
    assert executor.submit(lambda it: type(it.data), made).result() is type(made.result().data) is bytearray


def test_a_task_takes_more_arrays_than_it_may_map(executor):
    def firsts(arrays):
        for array in arrays:
            array[1] = 0
        return [int(it[0]) for it in arrays], len(os.listdir("/proc/self/fd")) < 100

    futures = [executor.submit(numpy.full, 10_000, n) for n in range(150)]
    for arrays in futures, [numpy.full(10_000, n) for n in range(150)]:
        assert executor.submit(firsts, arrays).result() == (list(range(150)), True)


def test_a_function_cannot_change_the_shared_file(executor):
    def write_through(array):
        links = [f"/proc/self/fd/{it}" for it in os.listdir("/proc/self/fd")]
        (link,) = [it for it in links if os.path.exists(it) and os.stat(it).st_ino == file_behind(array)]
        descriptor = int(os.path.basename(link))
        for change in (
            lambda: os.pwrite(descriptor, b"x", 100),
            lambda: os.ftruncate(descriptor, 0),
            lambda: mmap.mmap(descriptor, 0),
        ):
            with pytest.raises(PermissionError):
                change()

    executor.submit(write_through, executor.submit(numpy.arange, LONG)).result()


def test_a_value_that_is_larger_than_the_cache_is_passed_on(lone):
    with lone.executor() as executor:
        large = executor.submit(numpy.ones, 270 << 20, "u1")
        ends = [executor.submit(lambda it, at: int(it[at]), large, at) for at in (0, -1)]
        assert [it.result() for it in ends] == [1, 1]
        del large


def test_a_function_that_outlasts_its_time_limit_fails_and_is_retried(executor):
    def stall_once():
        print("begun")
        time.sleep(1000 if tablestack.current_task().attempt == 1 else 0)
        return "done"

    stalled = executor.options(timeout_s=0.2).submit(time.sleep, 1000)
    with pytest.raises(tablestack.TaskFailed, match="timed out after 0.2 s"):
        stalled.result()
    retried = executor.options(timeout_s=3, retries=10).submit(stall_once)
    assert retried.result() == "done"
    assert executor.log(retried, 1).stdout == b"begun\n"
    for wrong in 0, -1, float("nan"), float("inf"):
        with pytest.raises(ValueError, match="timeout_s"):
            executor.options(timeout_s=wrong)


def test_a_time_limit_stops_a_function_that_keeps_its_worker_busy(executor):
    def chatter():
        while True:
            tablestack.current_task().send("chatter", b"")

    error = executor.options(timeout_s=0.05).submit(chatter).exception()
    assert "timed out" in str(error)


def test_a_chain_stays_on_one_partition_and_a_fan_does_not(cluster, name, tmp_path):
    def fail_when_told():
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        raise KeyError

    with cluster.executor(name) as executor:
        chain = [executor.submit(fail_when_told)]
        for _ in range(100):
            chain.append(executor.submit(abs, chain[-1]))
        fan = [executor.submit(str, chain[0]) for _ in range(100)]
        (tmp_path / "go").touch()
        concurrent.futures.wait(chain + fan)
        assert {type(it.exception()) for it in chain[1:] + fan} == {tablestack.TaskSkipped}
    rows = cluster.query(f"select id, partition_id from tasks where job = '{name}'").to_pylist()
    homes = {row["id"]: row["partition_id"] for row in rows}
    assert len({homes[it.id] for it in chain}) == 1 and len({homes[it.id] for it in fan}) > 1


@pytest.mark.parametrize("size", [10, 10_000, 1 << 20, 270 << 20])
def test_a_function_returns_a_value_though_its_lookups_fill_several_reports(executor, name, size):
    def look_around():
        files = fsspec.filesystem("tablestack")
        assert not any(files.exists(f"/{name}-{n}" + "/a" * 500) for n in range(300))
        return bytes(size)

    assert executor.submit(len, executor.submit(look_around)).result() == size


def is_freed(cluster, executor, id):
    error = cluster.attach(executor.name).future(id).exception()
    return error is not None and "has been freed" in str(error)


def test_a_result_is_freed_once_it_is_used_and_nothing_can_ask_for_it(cluster, tmp_path):
    def fail_once(array):
        if not (tmp_path / "again").exists():
            raise KeyError
        return len(array)

    with cluster.executor() as executor:

        def make(size=LONG):
            return executor.submit(numpy.arange, size)

        held, unused, named, of_failed, small = make(), make(), make(), make(), make(100)
        chosen = executor.options(id="chosen").submit(numpy.arange, LONG)
        kept = [held._id, unused._id, named.id, of_failed._id, small._id, chosen._id]
        failed = executor.submit(fail_once, of_failed)
        assert type(failed.exception()) is KeyError and unused.exception() is None
        assert executor.submit(lambda *all: len(all), held, named, small, chosen).result() == 4
        del unused, named, of_failed, small, chosen
        # A task needs this one until the gate opens, though its future has gone.
        gate = executor.submit(lambda: until((tmp_path / "open").exists))
        awaited, read = make(), make()
        late, freed = executor.submit(lambda it, _: len(it), awaited, gate), [awaited._id, read._id]
        assert len(read.result()) == len(awaited.result()) == LONG
        del awaited, read
        until(lambda: is_freed(cluster, executor, freed[1]))
        assert not is_freed(cluster, executor, freed[0])
        (tmp_path / "open").touch()
        assert late.result() == LONG
        until(lambda: is_freed(cluster, executor, freed[0]))
        assert not any(is_freed(cluster, executor, id) for id in kept)
        assert "has been freed" in str(executor.submit(len, tablestack.TaskId(freed[0])).exception())
        (tmp_path / "again").touch()
        assert executor.wait().state == "failed"
        executor.retry()
        assert executor.future(failed.id).result() == LONG
        executor.wait()


@pytest.mark.parametrize("is_named", [False, True])
def test_only_a_named_job_keeps_the_links_of_a_chain_and_a_maps_results(cluster, name, is_named):
    with cluster.executor(name if is_named else None) as executor:
        link = executor.submit(numpy.zeros, LONG)
        for _ in range(10):
            link = executor.submit(numpy.add, link, 1)
        assert link.result()[0] == 10 and sum(map(len, executor.map(numpy.ones, [LONG] * 5))) == 5 * LONG
        ids = cluster.query(f"select id from tasks where job = '{executor.name}'")["id"].to_pylist()
        until(lambda: sum(is_freed(cluster, executor, id) for id in ids) == (0 if is_named else 15))
        errors = [future.exception() for future in executor.completed()]
        assert errors.count(None) == (16 if is_named else 1) and len(errors) == 16


def test_futures_may_be_dropped_while_their_job_is_being_removed(cluster, monkeypatch):
    fetch = tablestack.futures._Unfetched.fetch

    def drop_and_fetch(value, spool):
        made.clear()
        # This returns once all that is to be freed has been.
        executor._native.stop_releasing()
        fetch(value, spool)

    with cluster.executor() as executor:
        made = [executor.submit(numpy.ones, LONG) for _ in range(3)]
        assert executor.submit(len, made).result() == 3
        monkeypatch.setattr(tablestack.futures._Unfetched, "fetch", drop_and_fetch)
    assert not made


def test_a_forked_child_frees_nothing(cluster):
    source = """
        import numpy, os, tablestack
        with tablestack.Client() as client, client.executor() as executor:
            first, other = (executor.submit(numpy.ones, 300_000) for _ in range(2))
            first.result(), other.result()
            if not os.fork():
                del first
                os._exit(0)
            os.wait()
            del other
            print(executor.submit(len, first).result())
        """
    with program(source) as process:
        assert process.communicate(timeout=100)[0] == "300000\n"


def test_a_task_goes_to_the_worker_that_made_its_value(tmp_path, name):
    def make(number):
        (tmp_path / f"began{number}").touch()
        until((tmp_path / f"go{number}").exists)
        return numpy.arange(LONG)

    with tablestack.LocalCluster(stores=1, workers=2, interpreters=4, partitions=1) as cluster:
        until(lambda: scalar(cluster, "select count(*) from workers") == 2)
        with cluster.executor(name) as executor:
            made = [executor.submit(make, number) for number in range(4)]
            taken = [executor.submit(len, it) for it in made]
            executor.flush()
            for number in range(4):
                until((tmp_path / f"began{number}").exists)
            for number in 0, 3, 1, 2:
                (tmp_path / f"go{number}").touch()
                assert taken[number].result() == LONG
        rows = cluster.query(f"select id, worker from tasks where job = '{name}'").to_pylist()
    workers = {row["id"]: row["worker"] for row in rows}
    assert [workers[it.id] for it in made] == [workers[it.id] for it in taken]


def test_lineage_follows_values_from_a_file_to_a_file(cluster, name):
    def read():
        return tablestack.current_task().read(f"/{name}/in")

    def write(path, *parts):
        tablestack.current_task().write(f"/{name}/{path}", b"".join(parts))

    cluster.files.pipe(f"/{name}/in", b"x")
    with cluster.executor() as executor:
        raw = executor.options(id="read", reads=[f"/{name}/in"]).submit(read)
        upper = executor.options(id="upper").submit(bytes.upper, raw)
        executor.options(id="write").submit(write, "out", upper, executor.submit(bytes, 1)).result()
        executor.options(id="wide").submit(
            write, "wide", raw, *[executor.submit(bytes) for _ in range(70)]
        ).result()
        executor.options(id="clean", after=[raw]).submit(write, "clean", executor.submit(bytes, 1)).result()

    def walk(view, origin, access):
        where = f"origin = '/{name}/{origin}' and access = '{access}'"
        return set(cluster.query(f"select path from {view} where {where}")["path"].to_pylist())

    values = {"value:read", "value:upper"}
    assert walk("ancestors", "out", "read") == {f"/{name}/in", *values}
    assert walk("descendants", "in", "wrote") == {f"/{name}/out", f"/{name}/wide", *values}
    shown = subprocess.check_output([cluster.program, "fs", "lineage", f"/{name}/out"], text=True)
    assert "value:upper" in shown and f"/{name}/in" in shown


@pytest.mark.parametrize("limit", ["memory", "file size", "none"])
@pytest.mark.parametrize("make", [lambda: bytes(range(256)) * 5000, lambda: [numpy.arange(LONG), "x" * LONG]])
def test_a_large_result_arrives_also_where_no_file_can_take_it(executor, limit, make):
    def call():
        if limit == "file size":
            resource.setrlimit(resource.RLIMIT_FSIZE, (2, 2))
        return make()

    made = executor.options(memory_mb=1000 if limit == "memory" else None).submit(call)
    for result in made.result(), executor.submit(lambda it: it, made).result():
        numpy.testing.assert_equal(result, make())


def test_a_failure_after_a_large_result_is_reported(executor):
    half = executor.submit(lambda: [numpy.arange(LONG), (it for it in ())])
    assert "generator" in str(half.exception())
    assert len(executor.submit(numpy.arange, LONG).result()) == LONG


def test_a_result_is_passed_on_though_the_kernel_calls_its_file_busy(executor):
    """A shared map has the same effect as a page that the kernel holds."""

    class Mapping:
        def __reduce__(self):
            links = [f"/proc/self/fd/{it}" for it in os.listdir("/proc/self/fd")]
            for link in filter(os.path.exists, links):
                if "tablestack-value" in os.readlink(link):
                    sys.kept = mmap.mmap(int(os.path.basename(link)), 4096)
            return bool, (hasattr(sys, "kept"),)

    def spoil(pair):
        pair[0][0] = 7
        return pair[1]

    made = executor.submit(lambda: (numpy.arange(LONG), Mapping()))
    assert executor.submit(spoil, made).result()
    assert executor.submit(lambda pair: int(pair[0][0]), made).result() == made.result()[0][0] == 0
