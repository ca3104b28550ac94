# Computing the right answers

**Problem.** `verify` needs every result of a 40M-task job without the cluster. The Python reference keeps
the whole file as objects, and uses one core.

**Options**, judged by reasoning alone:

- *Run the workers' own code in one process.* It is the least code, but a mistake in a formula would be
  made on both sides, and pass.
- *Run tasks on all cores as they become ready.* All threads would share one tree of names, and a job with
  a race would have a different answer each time.
- *Play the effects on one thread, and hash on all.* Which file or message a task is given depends only
  on names, never on bytes, so the two can be apart.

**Choice.** The third. No message or file is kept: its bytes are derived from its maker's result when they
are hashed. It gave the reference's digest for all sixteen shapes, at 20,000 tasks (`bytes` at 1,000).

| night | time | CPU | memory | the 32-core machine's load |
| --- | --- | --- | --- | --- |
| 5M tasks | 16 s | 63 s | 2.0 GB | about 10 |
| 40M tasks, from a pipe | 273 s | 537 s | 14.4 GB | about 100 |

The memory is a result for each task, and a name and a hash for each file, deleted ones included.
