# The submitter stays just ahead of the workers

**Problem.** Tasks that are saved long before they can run only cost the stores memory and checkpoints. But a submitter that holds back must starve no slot, and must not
end up waiting for tasks that it has not sent.

**Choice.** `run` holds back only while plenty of tasks are ready *and* the job is seen to advance. `submit` never waits for workers. That rests on reasoning.

**What failed.** Runs on few cores had tasks waiting for 18 to 38 s. The submitter held back only while the number of ready tasks *fell*, and took 300 ms without a fall for a stall.
But that number rises by itself, as each task that ends releases several. It then sent all it could for 3 s, and those tasks were packed into every patch and checkpoint
until their turn came. It now asks whether tasks are *ending* (`31fcb24`). That was timed only [together with other changes](store-cost.md).

**A wrong guess.** We meant to pace an unpaced night by its commits' latency too, to keep fewer tasks in the cache. But a paced night is the dearer one, at 80 µs of store CPU a task against 53 on 8 cores,
since its batches are small.

Staying just ahead is also what lets the submitter [give less to slow partitions](sparing.md).
