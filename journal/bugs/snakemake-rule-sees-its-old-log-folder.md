# A Snakemake rule saw its old log folder

**How it showed.** A plain `shell` rule with `log: directory(...)` found the files of its last run there. The local executor removes them first, so a rule that gathers that folder's files gave another result.

**Fix.** The launcher removes flagged folders among the logs too, and any product that is an empty folder, as Snakemake's `remove_existing_output` does.

**Test.** `test_a_rule_finds_as_little_of_its_old_log_folders_as_under_the_local_executor` runs both executors.
