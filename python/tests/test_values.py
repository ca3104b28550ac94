"""Large values: each reaches a worker once, and each task has its own copy."""

import concurrent.futures
import mmap
import os
import pickle
import time

import fsspec
import numpy
import pandas
import pytest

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
