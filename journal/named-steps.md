# Steps with names

**The problem.** `scripts/test` took 28 minutes from nothing, in four stages in a row: the build, the cluster tests, the other Rust tests and the known issues.
One failed step meant another whole run. Every test also waited for a second build, of the last release.

**Choice.** [A table of steps](../scripts/steps/table.py), and a small runner that starts a step when those that it waits for have ended.
The runner is in Python, so that it could be [tested with fake steps](../scripts/steps/test_steps.py). The old one was a nest of shell functions, whose order was its only record of what needs what.

- **A step counts as failed from the start of a run until it has passed**, so `--failed` also takes up what an interrupted run never began.
- **`--since` goes by paths.** A change to a crate counts as one to all that depend on it, and a path that no step names chooses everything.
- **The known issues are no part of a run.** No verdict of theirs could fail it.
- **Only the upgrade check, and the steps that sync a real disk, wait for the last release's build.** It is kept by commit in the user's cache.
- **The kernel's, replication's and the store's tests run during the build**, in a folder of their own. The simulator does not: that would compile the client and the worker a second time.
  It runs beside the other Rust tests, on the cores that the trials get afterwards.

Left out: recording outcomes under a hash of their inputs, which would be a second judge of what has changed; and nextest, which is another tool to install.

## Load

| what depended on load | now |
| --- | --- |
| a sync that waits for other programs' unwritten pages | the cluster, Python and Snakemake tests keep their folders in `/dev/shm`. The tests that harm or fill a disk, the manual's, the checks and the trials stay on the real one |
| two worktrees' trials, or a trial and a script that crowds a core | they take one lock |
| other work on a trial's cores | not prevented. The run says so if those cores were over 90% in use. That bound is reasoned, not measured |

We looked at four sleeps in the cluster tests, and replaced one.

| sleep | stands for | |
| --- | --- | --- |
| 5 s in `outage.rs` | a submitter's call has timed out | it now waits for that line in the submitter's log, and passed twenty times at a load of 50 to 80 |
| 3.5 s in `programs/leases.rs` | how long a worker is cut off before it is paused | kept: it is the fault's own length. Load makes it longer, and the test must pass then too |
| 1 s in `slurm/failures.rs` | the worker's half second of distrust has passed | kept: nothing marks its end. Under load the test is weaker, and still passes |
| 4 s in the same file | a keeper has not seen a handler for a while | kept, for the same reason. Under enough load this one could fail |

## The first whole run

One run from nothing, on 32 quiet cores, without the last release's build. It was stopped after 20 minutes, so **the aim of 15 is missed**.

| step | began, s | took, s |
| --- | --- | --- |
| the build, beside clippy and `quick` | 0 | 293 |
| the other Rust tests, and the simulator | 293 | 75 and 275 |
| Python, and Snakemake | 309 | 312 and 271 |
| the disk tests | 312 | 168 |
| `faults` | 568 | 422 |
| `faults-holders` | 990 | 131 |
| three more trials | 1,121 | stopped |

**Two wrong guesses.** We let the cluster tests begin beside the packing of the wheel. The binary is away for a while then, and 161 of 786 tests failed; those that we looked at had not found it.
They now wait for the wheel. And we planned by the 175 s that the trials once took. They take over three times that, and stand in a row behind the simulator.
Not tried: starting the long trials straight after the build, and running the simulator and the short trials on the shared cores after the cluster tests.

## The trials beside the other steps

With the order above mended, a whole run from nothing passed in 1,457 s. Its last 790 s were only trials, on eight cores.
The long trials now begin straight after the build. The simulator and the short trials divide the shared cores once the cluster tests have ended.
A run with warm dependencies then took 711 s, of which 142 were the build, though other work shared the machine for its first half. That is 570 s after the build, against 1,156.
