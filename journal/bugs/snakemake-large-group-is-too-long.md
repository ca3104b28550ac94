# A group of 850 rules could not start

**How it showed.** The task failed with "Argument list too long".

**Cause.** The whole command was one argument of `sh -c`, and Linux allows 128 KiB.

**Fix.** The command travels in pieces, and runs from a file.

**Test.** `integrations/snakemake/tests/test_like_local.py`: `a_group_that_is_wider_than_any_worker_and_longer_than_an_argument_runs`.
