# A failed rule's `update` output was deleted from remote storage

**Found by** a model that read the manual, and had not written it.

**How it showed.** The manual admitted it for `--keep-storage-local-copies`, and a run with the `fs` storage showed it.

**Cause.** After a failure Snakemake removes every stored output that has a local copy, even one that it has just restored. Without a backup it removes it too.

**Fix.** The plugin refuses such a rule before it runs. Turning on `--keep-incomplete` for the moment of the failure would have kept other failed jobs' outputs, unmarked.

**Test.** `integrations/snakemake`: `test_an_update_whose_failure_would_delete…`.

**Cost.** Such a rule no longer runs with that flag, even if it would succeed.
