# How long a build takes

**The problem.** A release build of `ddf19c2d` took 8 to 11 minutes on 32 cores, and over 7 after an edit of the scheduler. Cargo's timings showed two chains, each on one core:
the scheduler's single unit of code generation, and three crates of SQL in a row.

**How it was measured.** `bench/builds` on `b0b95d42`, once, on a machine of 32 cores that ran nothing else but the last three crates of a `dist` build. The crates were downloaded beforehand.
The figures before are of a cold build on a shared machine, which agreed within 5% with a quiet one for the scheduler and `tablestack-sql`.

| | before | aim | after |
| --- | --- | --- | --- |
| the README's first command, from nothing | 8 to 11 minutes | 240 s | 218 s |
| a release binary after an edit of the scheduler | over 7 minutes | 90 s | 59 s |
| the same for the store | | 90 s | 43 s |
| `scripts/quick`, from nothing | | | 106 s |
| the same after an edit of the scheduler | | 120 s | 44 s |
| the same for the store | | 120 s | 29 s |

Of each run of `scripts/quick`, 24 s are the 546 tests themselves. [The whole run](named-steps.md) has its own file.

## What each change gained

| change | crate | before, s | after, s |
| --- | --- | --- | --- |
| sixteen units of code generation | the scheduler | 427 | 75, or 37 on idle cores |
| | the engine | 218 | 57 |
| | the files | 167 | 52 |
| DataFusion 56 | `datafusion-catalog` | 80 | 2 |
| | `datafusion` | 97 | 7 |
| one walk for all visitors, with DataFusion 56 | `tablestack-sql` | 309 | 67 |

With the single units and the other two changes, which is the profile `dist`, a build from nothing takes 391 s. So the profile alone gains 173 s.
The last row was not timed without the new DataFusion. The part before code generation, which the visitors hardly touch, went from 55 to 29 s.

**The visitors.** sqlparser's walk over a syntax tree is generic over its visitor. The crate has some thirty visitors, and each got its own copy of the walk, of about 200 kB.
[Now they share two](../crates/db/sql/src/visiting.rs), through `dyn`. We had planned to move the planner into a less optimized crate, which was then not needed.
DataFusion's walks over plans are copied in the same way, and are a quarter of the crate's code. We left them.

## What `release` costs

`tablestack bench --tasks 2000000`, four times each and alternately, on new seeds. All runs were verified.

| | `dist` | `release` |
| --- | --- | --- |
| store CPU a task, µs | 79.7, 60.3, 60.0, 62.1 | 60.5, 63.9, 62.8, 61.5 |
| tasks a second, thousands | 205, 263, 261, 252 | 269, 245, 252, 261 |

The medians differ by 1.5% in CPU, which is within the noise. The first run of `dist` came straight after the builds. `dist` stays because
[the kernel alone](kernel-cost.md) once gained a tenth from it, and a wheel is built once.

## DataFusion 56

Nine errors of the compiler were trivial. Two changes of behaviour gave none:

- **`map_expressions` now works out a projection's schema again.** Our rules rewrite a projection before they widen its input, so every dependent subquery in a `SELECT` failed.
  Four tests showed it. [Our own function](../crates/db/sql/src/mapping.rs) keeps the schema.
- **`WITH … AS MATERIALIZED` now gets a kind of operator that our rules do not know.** We found that by reading, and drop the word, as version 55 did. Such a query's rows are shared anyway.

Stores send each other parts of plans, so both versions meet during a rolling upgrade. Between them the protocol only gains fields.
We asked each of three stores 14 queries with filters, sorts and aggregates, with none, one and two of them on the new build. The answers were the same, but for the last digit of an average of floats.

## Not done

- **The same features for the binary and the Python extension.** We had thought that each rebuilds DataFusion, but the extension does not link it. They differ in twelve small crates, so
  `pip install .` compiles the client and the worker twice. The remedy is a hand-kept list of other crates' features, until Cargo's `feature-unification` is stable.
- **The same features for `-p tablestack` and `--workspace`.** They differ in tokio's `test-util`, which the simulator needs and a release should not have.
- **`tablestack-sql` without optimization in `dev`.** It would slow every test's queries.
- **Hard links for a new worktree's `target`.** `scripts/seed` copies, which takes no room where files can be cloned. Cargo does not notice that a test has compiled in
  the other worktree's path: the copy of the test of layers judged the wrong tree. So the script touches the files that do that.
