# Snakemake ran a rule on half of its input

**How it showed.** Found by reading. With `--immediate-submit`, one rule copied a file while another still wrote it. Both tasks were done, Snakemake exited with 0, and the copy lacked its end.

**Cause.** With that flag Snakemake hands over each job once those before it are submitted, and leaves the order to the cluster. The plugin makes a job of each batch, and a task cannot wait for one of another job.

**Fix.** Before it submits anything, the plugin refuses the flag if one job needs another that is to run, outside its own group.

**Test.** `integrations/snakemake/tests/test_executor.py`: `jobs_are_submitted_all_at_once_only_if_none_must_wait_for_another`.

**Cost.** Such a workflow must be run without the flag.
