import os
import uuid

import pytest

import tablestack


def pytest_terminal_summary(terminalreporter):
    """Names each test that was skipped, also one of fsspec's. `scripts/test` repeats these lines at its end."""
    for report in terminalreporter.stats.get("skipped", []):
        line = f"NOT TESTED: {report.nodeid} {report.longrepr[-1].removeprefix('Skipped: ')}"
        terminalreporter.write_line(line)
        with open(os.environ.get("UNTESTED", os.devnull), "a") as untested:
            print(line, file=untested)


@pytest.fixture(scope="session")
def cluster():
    """Tests that share it keep apart by their `name`, and leave its processes alone."""
    with tablestack.LocalCluster(workers=2, interpreters=2) as cluster:
        os.environ["TABLESTACK_CLUSTER"] = str(cluster.access_file)
        yield cluster
        del os.environ["TABLESTACK_CLUSTER"]


@pytest.fixture
def executor(cluster):
    with cluster.executor() as executor:
        yield executor


@pytest.fixture
def name():
    return uuid.uuid4().hex
