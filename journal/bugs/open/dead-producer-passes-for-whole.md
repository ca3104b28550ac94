# dead-producer-passes-for-whole

If `producer` dies in `producer | tablestack run -`, the job can end as `done` with only the tasks so far. `fs put -` likewise saves a cut file. Use `--from 'producer'`.

**Who found it.** A model that tested submitting.

**How it showed.** [Its script](../../../checks/known/commands/dead-producer-passes-for-whole) has the steps. The bug breaks J24 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the producer was killed after 2 of 4 lines; run exited with 0, and 1 job is done

**Likely cause.** A pipe ends in the same way whether its writer has finished or died.

**Not fixed.** Two prototypes watched the producer from outside, and failed. [The earlier entry](../dead-producer-passes-for-whole.md) has their numbers, and the proof that no whole fix exists.
