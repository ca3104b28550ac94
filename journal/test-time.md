# How long the tests take

**The problem.** `scripts/test` took 1,594 s in a fresh clone on 32 cores, and 35 minutes on 16. Twice the cores saved only a quarter, because the steps ran
in a row and most of them wait for timeouts and elections. The aim is 15 minutes on 32 cores, with no test dropped or shortened.

| step | before: minutes, on 16 cores | after: seconds | after: cores, of 32 |
| --- | --- | --- | --- |
| lints | 3 | beside the build | all |
| the build | 7 | not measured | all |
| packing and installing the wheel | within Python and known issues | 9 | all |
| Rust tests | 8 | not measured; now two steps | 20, shared |
| Python | 5 | 100 | the same 20 |
| Snakemake | 2 | 95 | the same 20 |
| fault trials | 4 | 191 | 6 of their own; now 8 |
| known issues | 6 | 195 | 6 of their own; now 4 |

The figures after are of one run, in which the last four steps ran side by side, with only a few of the Rust tests, at a load of 35 to 50.
All four passed, and all 22 known issues showed. Together they took 195 s, against 17 minutes in a row. What remains in a row is the build, the wheel and the slower Rust step.
The changes below were not timed one by one, except where a figure is given.

## What changed

- **The extension is compiled once.** maturin runs `cargo rustc` on one package, so cargo picked other features and compiled the extension's dependencies again.
  `scripts/workspace-cargo` hands maturin the workspace's build instead. Cargo's `feature-unification` setting would do that too, but is unstable.
- **One Python environment** replaces three, and its packages download during the build.
- **Clippy runs beside the build**, at a lower priority. Cargo locks its folder, so clippy has its own, and compiles the macros and build scripts again. Small machines share one folder.
- **The cluster tests run beside the other Rust tests.** Cargo runs test binaries one at a time, and has no flag to skip one. A `runner` skips that one binary, so a new test target cannot be forgotten.
- **Trials and known issues have their own cores.** Trials judge failover times, and two known issues put up to 256 spinners on a core. All steps still share the disk.
- **Below 16 cores or 48 GiB the steps run in a row**, as before. These bounds are reasoned, not measured.

## Wrong guesses

- `cargo build` after `cargo test` looked like a second build. It is not: the tests' dependencies change no feature of the others.
- With maturin tamed, packing the wheel still took 31 s. pyo3 is rebuilt whenever `PATH` changes, and entering the environment changes it. With cargo always on the original `PATH`, packing takes 9 s.

## Not tried

- `cargo nextest` would schedule all tests in one pool, but is another tool to build, and does not run doc tests.
- `tablestack-sql` is the slowest crate to build: 329 s with four jobs on the busy machine, of which 275 s generate code. The workspace's own crates and tests took 1,880 CPU seconds.
  Less optimization would shorten the build, and slow every test's queries.
