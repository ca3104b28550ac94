# A rule whose worker was lost updated its output twice

**How it showed.** Snakemake exited with 0, and five rows were in the table twice.

**Cause.** Only a failure that Snakemake saw restored the file.

**Fix.** Each attempt after the first begins by restoring the plugin's copy.

**Test.** `integrations/snakemake/tests/test_like_local.py`: `an_update_whose_worker_is_lost_happens_once`, `ctrl_c_undoes_half_an_update`.
