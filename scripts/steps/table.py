"""The steps of scripts/test. Each comes after all that it waits for. The commands are in commands.sh."""

import os
from dataclasses import replace

from step import Step

RUST = ("crates/", "python/src/", "rustfmt.toml")
BINARY = ("crates/cli/src/",)
PACKAGE = (*BINARY, "python/package/", "python/src/", "python/backend/")
PLUGIN = (*PACKAGE, "integrations/")
TRIALS = (*BINARY, "crates/testing/faults/")
CLUSTER = ("crates/cli/", "docs/", "checks/attacks/clock.c")
PAGES = (
    "docs/",
    "journal/",
    "bench/",
    "checks/",
    "README.md",
    "CHANGELOG.md",
    "CONTRIBUTING.md",
    "SECURITY.md",
)
QUICK = ("crates/os/kernel/", "crates/testing/replication/", "crates/db/store/")

# Tests that wait for conditions can share cores. A trial judges how long a failover takes, so it has cores of its own.
# The simulator keeps each of its threads busy, so it shares no core with a real cluster.
SHARED, FOR_LONG_TRIALS, FOR_CHECKS = (0, 10), (10, 14), (14, 16)
# These divide the shared cores, once the steps that share those have ended.
FOR_SIMULATOR, FOR_SHORT_TRIALS = (0, 6), (6, 10)
SHARING = ("cluster-tests", "manual", "python", "outside", "snakemake", "disk-tests")
BUILDS = ("clippy", "model", "old-release", "build", "wheel", "quick")
# What runs on the cores of the checks before them.
EARLIER = ("rust-tests",)


def in_a_row(*steps: Step) -> list[Step]:
    return [
        replace(step, after=step.after + tuple(earlier.name for earlier in steps[:place]))
        for place, step in enumerate(steps)
    ]


def long_trial(name: str, command: str) -> Step:
    return Step(name, command, ("build", "sync"), (), TRIALS, FOR_LONG_TRIALS, is_timed=True)


def short_trial(name: str, command: str, needs: tuple[str, ...] = (), inputs: tuple[str, ...] = ()) -> Step:
    needs, inputs = ("build", "sync", *needs), TRIALS + inputs
    return Step(name, command, needs, SHARING, inputs, FOR_SHORT_TRIALS, is_timed=True)


TESTS = [
    Step("build", "cargo build --workspace --locked --timings --lib --bins --tests --examples"),
    Step("rustfmt", "cargo fmt --all --check", inputs=RUST),
    Step("requirements", "install_requirements"),
    Step("lint", "scripts/lint", needs=("requirements",), inputs=("",)),
    Step("steps", "test_steps", needs=("requirements",)),
    Step("clippy", "clippy", inputs=RUST),
    Step("model", "model", inputs=("crates/testing/model/",)),
    Step("quick", "nice scripts/quick", inputs=QUICK),
    Step("old-release", "nice scripts/old-release", cores=SHARED),
    Step("wheel", "install_debug_wheel", needs=("requirements", "build"), after=("lint", "steps")),
    # While maturin packs the wheel, it moves the binary away for a moment.
    Step("rust-tests", "rust_tests", ("build",), ("wheel",), ("crates/", "docs/"), FOR_CHECKS),
    Step("cluster-tests", "cluster_tests", ("build",), ("wheel",), CLUSTER, SHARED),
    Step("manual", "manual", ("build",), ("wheel",), CLUSTER + PAGES, SHARED),
    Step(
        "python",
        "in_memory scripts/test-python",
        ("wheel",),
        inputs=(*PACKAGE, "python/tests/", "docs/"),
        cores=SHARED,
    ),
    Step(
        "outside",
        "in_memory scripts/test-outside",
        ("wheel",),
        inputs=(*PACKAGE, "crates/outside/", "deploy/scale-workers"),
        cores=SHARED,
    ),
    Step(
        "snakemake", "in_memory scripts/test-snakemake", ("wheel",), inputs=(*PLUGIN, "docs/"), cores=SHARED
    ),
    # The builds leave gigabytes unwritten. If the kernel wrote them during a test, every store's sync would wait for seconds.
    Step("sync", 'sync --file-system "$target" "${TMPDIR:-/tmp}"', after=BUILDS),
    Step("disk-tests", "disk_tests", ("build", "sync"), inputs=CLUSTER, cores=SHARED),
    Step("simulator", "simulator", ("build",), SHARING, ("crates/testing/sim/",), FOR_SIMULATOR),
    Step("checks", "checks", ("wheel", "sync"), EARLIER, (*PLUGIN, "checks/"), FOR_CHECKS),
    Step("upgrade", "upgrade", ("wheel", "sync", "old-release"), EARLIER, (*PACKAGE, "checks/"), FOR_CHECKS),
    *in_a_row(
        # One trial of all kinds of fault, and one in which only leaders die.
        long_trial("faults", "faults --trials 2 --trial-faults 30"),
        long_trial("faults-holders", "faults_of_holders"),
    ),
    *in_a_row(
        short_trial("power-cuts", "power_cuts"),
        short_trial("faults-meddle", "faults --meddle --trials 1 --trial-faults 10"),
        short_trial("faults-real-work", "faults_under_real_work", ("wheel",), PACKAGE),
    ),
]
ALL_TESTS = tuple(step.name for step in TESTS)

STEPS = [
    replace(step, command=f"source scripts/steps/commands.sh; {step.command}")
    for step in [
        *TESTS,
        Step(
            "nothing-skipped",
            "nothing_is_needlessly_untested",
            after=ALL_TESTS,
            inputs=("",),
            is_optional=os.environ.get("CI") != "true",
        ),
        # No verdict of theirs is a failure. Some fill disks, take gigabytes or crowd a core, so no test runs beside them.
        Step("known-issues", "scripts/known-issues", ("wheel",), ALL_TESTS, is_timed=True, is_optional=True),
    ]
]
