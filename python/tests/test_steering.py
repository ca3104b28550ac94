"""Pausing a job, changing its priority, and retrying it after it was cancelled."""

import pytest

import tablestack


@pytest.fixture(scope="module")
def own_client():
    with tablestack.LocalCluster(stores=1, interpreters=1) as cluster:
        yield tablestack.Client(cluster.access_file)


def test_a_paused_job_takes_tasks_and_starts_none(own_client):
    with own_client.executor() as job:
        job.pause()
        job.set_priority(50)
        future = job.options(disk_mb=1).submit(abs, -1)
        with own_client.executor() as other:
            assert other.submit(abs, -2).result() == 2
        assert not future.done()
        with pytest.raises(ValueError, match="-100 to 100"):
            job.set_priority(101)
        job.resume()
        assert future.result() == 1


def test_a_cancelled_job_is_retried(own_client):
    job = own_client.executor()
    first = job.options(id="first").submit(abs, -1)
    assert first.result() == 1
    job.pause()
    job.options(id="second").submit(str, first)
    job.flush()
    job.cancel()
    job.retry()
    assert job.future("second").result() == "1"
    assert job.wait().state == "done"
