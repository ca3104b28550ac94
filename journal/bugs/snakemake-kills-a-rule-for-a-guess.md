# A rule was killed for Snakemake's guess of its memory

**Found by** a model that tested `97928c34`.

**How it showed.** With any `--default-resources`, a rule that stated no memory was killed at 1,000 MB.

**Cause.** The guess was known by its `raw` text, which Snakemake 9.27.2 drops when it makes `mem_mb` of `mem`. The test passed no such flag, and so met no guess.

**Fix.** The text is also sought in the closure of the resource's function.

**Test.** `test_default_resources_limit_memory_only_if_they_name_it` in the plugin's `test_defaults.py`. The script that showed the bug passes now.
