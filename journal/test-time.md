# How long the tests take

[The steps now have names](named-steps.md), and [the build is shorter](build-times.md). Those files overturn the order of the steps below.

**The problem.** `scripts/test` took 1,594 s in a fresh clone on 32 cores, and 35 minutes on 16. Twice the cores saved only a quarter, because the steps ran
in a row and most of them wait for timeouts and elections. The aim is 15 minutes on 32 cores, with no test dropped or shortened.

| step | before: minutes, on 16 cores | after: seconds, on 32 | its cores |
| --- | --- | --- | --- |
| lints | 3 | 218, beside the build | all |
| the build | 7 | 493 | all |
| packing and installing the wheel | within Python and known issues | 10 | all |
| Rust tests | 8 | 344 for the cluster tests, beside 365 for the others | 20, shared |
| Python | 5 | 170 | the same 20 |
| Snakemake | 2 | 295 | the same 20 |
| fault trials | 4 | 175 | 8 of their own |
| known issues | 6 | 179 | 4 of their own |
| all | 35 | 875 | |

The figures after are of one run of `9f7eb2b` in a fresh clone, with the system's packages installed and the crates downloaded. One test failed in it, over a cycle of imports.
What remains in a row is the build, the wheel and the slower Rust step. The build used 4,103 CPU seconds, or only 8 of the 32 cores, so its chain of crates is the next limit.

A second run, of `2bc830b`, took 831 s with a few other clusters beside it, and three tests failed.

- A new Python test left a credential in the shared cluster's folder, and an older test expected to find every such file empty, not absent. Moving the file away broke it, since it is a link. The new test now has a cluster of its own.
- In two SQL tests, partition 0 gave no answer for 5 s at a load of over 100. We did not find whether the cores or the disk had stalled.
  The simulator had eight busy threads on those tests' cores at the time. The other Rust tests therefore moved to the trials' cores, after the trials, which makes that lane the longest.

At a load of 500 to 750, 14 of 481 cluster tests failed: queries and waits ran out of time. All 14 passed in the run above. One of them, `saves_stay_in_order_and_queries_are_answered…`,
hangs when it fails, because its writing thread never hears of the panic.

The changes below were not timed one by one, except where a figure is given.

## What changed

- **The extension is compiled once.** maturin runs `cargo rustc` on one package, so cargo picked other features and compiled the extension's dependencies again.
  `scripts/workspace-cargo` hands maturin the workspace's build instead. Cargo's `feature-unification` setting would do that too, but is unstable.
- **One Python environment** replaces three, and its packages download during the build.
- **Clippy runs beside the build**, at a lower priority. Cargo locks its folder, so clippy has its own, and compiles the macros and build scripts again. Small machines share one folder.
- **The cluster tests run beside the other Rust tests.** Cargo runs test binaries one at a time, and has no flag to skip one. A `runner` skips that one binary, so a new test target cannot be forgotten.
- **Trials and known issues have their own cores.** Trials judge failover times, and two known issues put up to 256 spinners on a core. All steps still share the disk.
- **Below 16 cores or 48 GiB the steps run in a row**, as before. These bounds are reasoned, not measured.

## The build's unwritten pages

Two SQL tests once found a partition silent for 5 s, and a killed worker's task once took 28 s to start again. A probe that synced 4 kB five times a second ran beside two later runs of all tests.
Its only stalls, of up to 5.0 and 3.3 s, came two minutes after the build, while 5.6 to 6.1 GB of pages were dirty. A run of the cluster tests long after its build had none. So `scripts/test` now syncs before the tests.
That those earlier failures had this cause is a guess: they came later in their runs, and neither has been seen again.

## Wrong guesses

- `cargo build` after `cargo test` looked like a second build. It is not: the tests' dependencies change no feature of the others.
- With maturin tamed, packing the wheel still took 31 s. pyo3 is rebuilt whenever `PATH` changes, and entering the environment changes it. With cargo always on the original `PATH`, packing takes 9 s.

## Not tried

- `cargo nextest` would schedule all tests in one pool, but is another tool to build, and does not run doc tests.
- `tablestack-sql` is the slowest crate to build: 329 s with four jobs on the busy machine, of which 275 s generate code. The workspace's own crates and tests took 1,880 CPU seconds.
  Less optimization would shorten the build, and slow every test's queries.
