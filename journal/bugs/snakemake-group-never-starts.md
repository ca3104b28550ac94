# A group of short rules waited for ever

**How it showed.** Ten rules of one thread asked for ten slots, on workers of four.

**Cause.** Snakemake adds up the threads of rules that could run at once.

**Fix.** A group gets at most the widest worker's slots, and `--cores` to match.

**Test.** `integrations/snakemake/tests/test_like_local.py`: `a_group_that_is_wider_than_any_worker_and_longer_than_an_argument_runs`.
