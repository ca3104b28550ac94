# shuffled-job-stalls-stores-short-of-memory

A job of a million tasks in random order stalls stores that have `--memory-limit 400M`, and other jobs' programs can run again. Give the stores more memory, or put each task near those that it waits for.

**Who found it.** A model that tested very large jobs.

**How it showed.** [Its script](../../../checks/known/stress/shuffled-job-stalls-stores-short-of-memory) has the steps. The bug breaks N5, J55 of [the promises](../../../checks/PROMISES.md). One run ended with:

    run exited with 3 after 68 s (124: still going); the other job's 32 programs had 78 reruns; 32 changes of leader

**Likely cause.** In a profile, packing and unpacking pages took about 70% of the time. An entry's budget seems not to count that work.

**Not fixed** as far as its script shows. **Narrowed.** [Entries now get shorter while their rows are dear](../../toil.md). At a load of about 60 on 32 cores, and on 12 cores at a high priority, nothing ran again in 50 and 33 s. At loads of 92 and 114, 16 and 41 programs did. No control was run at those loads. At a load of 30 to 60 the whole script passed, with stores of up to 532 MiB.

A debug build at a load of 230 still had 64 reruns if it [sent no deltas in a severe shortage](../wide-senders-double-a-stores-memory.md), and 80 if it did.

Since then, [sweeps begin sooner and spare the sessions](../sweeps-pack-what-every-entry-needs.md). The script passed once with the first form of that, at a load of 105.
