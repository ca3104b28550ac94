import os
import uuid

import pytest

import tablestack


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
