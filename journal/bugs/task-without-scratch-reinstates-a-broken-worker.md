# A task that needs no scratch disk brings a broken worker back

**Found by** a model, in [the sick night](../runs/bad-and-sick-nights.md) on a thousand nodes.

**How it showed.** `status`, asked every 4 s, never named any of four machines with a hung or failing scratch disk. Each was set aside again and again, and was back 30 ms later.

**Cause.** A worker is back as soon as it finishes any task, and `sim` and `collect` tasks use no scratch disk.

**Fix.** A worker's process that has blamed itself begins no task of any kind until an examination passes.
The partition could instead have asked for a finished program. But a mended worker that then gets no programs would stay aside for ever, and what an entry does would change.

**Test.** `a_task_that_needs_no_scratch_disk_does_not_bring_a_broken_worker_back` in `crates/cli/tests/cluster/programs/panics.rs`.

**Left.** An examination does not notice a scratch folder that is full or gone, so those workers still come back by such tasks. Tasks that were running already also bring a worker back once.
