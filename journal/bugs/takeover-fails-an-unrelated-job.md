# A takeover failed an unrelated job

**Found by** a model that tested [the fix](deletion-hides-a-replacement.md) that caused it.

**How it showed.** A failed pipeline with a temporary output was resumed by `--reuse`. Another job that reuses, submitted between the two, then failed on a later job's output that it was `--given`.

**Cause.** A file knows only the first job that had it, so every job that reuses between that one and the taker counts as a loser.

**Fix.** Such a job may see what it is given. It still fails on other outputs of later jobs.

**Test.** `test_a_takeover_spares_what_an_unrelated_job_is_given`.
