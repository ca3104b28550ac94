import subprocess
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster  # noqa: E402


@pytest.fixture
def unstarted(request):
    """A cluster for a check that chooses its shape. Its folder stays if the check fails."""
    cluster, failures = Cluster(Path(tempfile.mkdtemp(prefix="check-"))), request.session.testsfailed
    print(f"the record, the logs and the data are in {cluster.folder}")
    yield cluster
    assert cluster.close() == [], "nodes have ended unasked"
    if request.session.testsfailed == failures:
        subprocess.run(["rm", "-rf", "--one-file-system", cluster.folder], check=True)


@pytest.fixture
def cluster(unstarted):
    """Three stores and two workers."""
    return unstarted.start()
