"""CPython's own tests of a process pool, on an executor. They sleep a lot, so they run only when named:

    scripts/test-python tests/cpython_suite.py

They need Python 3.11's `test` package, which Debian has in libpython3.11-testsuite. `Control` is the process pool.
"""

import pickle

import pytest

import tablestack

suite = pytest.importorskip("test.test_concurrent_futures")

# The tests that do not apply, by reason.
APART = {
    "it uses a pool's private parts": """saturation idle_process_reuse_multiple idle_process_reuse_one killed_child
        traceback processes_terminate shutdown_deadlock_pickle""",
    "it makes a real pool": """context_manager_shutdown del_shutdown shutdown_no_wait hang_gh83386
        interpreter_shutdown submit_after_interpreter_shutdown""",
    "it tests a pool's options": """max_tasks_per_child max_tasks_per_child_defaults_to_spawn_context
        max_workers_negative""",
    "its function must be a child of the submitter": "ressources_gced_in_workers",
    "`submit` itself raises for what cannot be pickled": "error_at_task_pickle",
    "it wants some calls to have begun when `submit` returns": "cancel_futures",
}


@pytest.fixture(scope="module")
def five():
    with tablestack.LocalCluster(interpreters=5, slots=5) as cluster:
        yield cluster


class OnTablestack:
    @pytest.fixture(autouse=True)
    def use_cluster(self, five, request, monkeypatch):
        # What breaks a whole pool fails only one task, with the reason.
        monkeypatch.setattr(suite, "BrokenProcessPool", (tablestack.Error, pickle.UnpicklingError))
        monkeypatch.setattr(suite, "SystemExit", tablestack.TaskFailed, raising=False)
        self.executor_type = lambda *_, **__: five.executor()
        for reason, names in APART.items():
            if request.node.name.removeprefix("test_") in names.split():
                pytest.skip(reason)


for name in ["ProcessPoolExecutor", "Wait", "AsCompleted", "ProcessPoolShutdown", "ExecutorDeadlock"]:
    tests = getattr(suite, f"ProcessPoolSpawn{name}Test")
    globals()[f"Control{name}"] = type(f"Control{name}", (tests,), {})
    globals()[f"Tablestack{name}"] = type(f"Tablestack{name}", (OnTablestack, tests), {})
del tests
