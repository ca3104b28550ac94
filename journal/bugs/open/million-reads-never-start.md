# million-reads-never-start

A task that reads a million small files never starts, and 600,000 take 24 s. Share the reads among several tasks.

**Who found it.** A model that tested very large jobs.

**How it showed.** [Its script](../../../checks/known/stress/million-reads-never-start) has the steps. The bug breaks J17 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after 101 s the reader is: [{"state":"ready","waits_for":"names","attempts":0}]

**Likely cause.** The plan builds its table of trails anew for every 16,384 misses, which takes quadratic time. Once a pass takes 48 s, its first trails expire. `4637c3a` ran the same job in 12 s.

**Not fixed.** No fix was tried.
