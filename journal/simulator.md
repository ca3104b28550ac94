# The simulator: one runtime with paused time

**Problem.** The replicas have no I/O, but the client and the worker are ordinary async code. All of them
must run in one thread, repeatably, and fast enough for 100,000 seeds.

**Options**, weighed by reasoning alone:

- *A runtime for each simulated machine*, as turmoil has. Pauses and wrong clocks would then be exact for
  workers too, but every machine is stepped at every tick, also the idle ones.
- *A replaced runtime*, as madsim is. It needs a cfg for the whole build, and patched dependencies.
- *One tokio runtime with paused time*, and one calendar for all that is not a task. Time jumps to the next
  event. This is what we did. A paused worker is one whose loop is not polled and whose frames wait; what it
  costs is that workers' clocks cannot drift. Stores' can, which is the other side of the same inequality.

**Linearizability** is judged by Porcupine's Rust port. Its search doubles with each operation that has no
answer, so clients move to a fresh directory after 60 operations, or 5 of those.

**Rare paths without knobs.** A directory spreads after 1,024 visits, and a group spills after 2,048 tasks.
Rather than make those configurable, one transaction makes and deletes 1,040 names, and job files are
regrouped at random. The kernel that is simulated is exactly the one that ships.

**Planted bugs** hang on `debug_assertions`, not on a cargo feature, since building the workspace would turn
a feature on for the real binary too.

**Speed.** 6,000 seeds took 2,640 CPU-seconds, 0.44 each, on a 32-core machine with a load average of about
100. The profile is flat. A heavy seed takes about 3 s.

**Wrong guesses.** We expected the kernel, which was new and untested, to fail at once. Its one deadlock took
thousands of seeds to find (see [the bugs](bugs.md)). As many failures were the simulator's own as the system's. It took
the root directory's row for a leak; took a worker for idle while its slots were draining elsewhere; let a
crash take bytes that a later log write had synced; timed clients on a network that lost their frames for
good; and objected to two loans of one name in a directory that had been purged.
