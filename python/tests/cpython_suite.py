"""CPython's own tests of a process pool, on an executor. They sleep a lot, so they run only when named:

    scripts/test-python tests/cpython_suite.py

They need Python 3.11's `test` package, which Debian has in libpython3.11-testsuite. `Control` is the process pool.
"""

import pytest

import tablestack

suite = pytest.importorskip("test.test_concurrent_futures")

# The tests that do not apply, by reason.
APART = {}


@pytest.fixture(scope="module")
def five():
    with tablestack.LocalCluster(interpreters=5, slots=5) as cluster:
        yield cluster


class OnTablestack:
    @pytest.fixture(autouse=True)
    def use_cluster(self, five, request):
        self.executor_type = lambda *_, **__: five.executor()
        for reason, names in APART.items():
            if request.node.name.removeprefix("test_") in names.split():
                pytest.skip(reason)


for name in ["ProcessPoolExecutor", "Wait", "AsCompleted", "ProcessPoolShutdown", "ExecutorDeadlock"]:
    tests = getattr(suite, f"ProcessPoolSpawn{name}Test")
    globals()[f"Control{name}"] = type(f"Control{name}", (tests,), {})
    globals()[f"Tablestack{name}"] = type(f"Tablestack{name}", (OnTablestack, tests), {})
del tests
