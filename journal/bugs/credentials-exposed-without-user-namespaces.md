# Without user namespaces, every task could read the worker's credentials

**Found by** a model that read the code and the manual, and had not written them.

**How it showed.** The manual admitted it for Docker and Ubuntu 24.04. The worker only logged a warning.

**Cause.** A guard that could not be set up was dropped.

**Fix.** The keeper falls back on Landlock. That can only allow, so it allows reading every entry of the folders above the secrets, except those that lead to one. Nothing can be moved or linked out of those folders, and a credential that is renamed in place is known by its key. Without Landlock too, the worker runs no programs, and its error names `--run-as` and `--trust-programs`.

**Test.** `crates/cli/tests/cluster/programs`: `where_namespaces_are_refused_programs_run_and_landlock…` and `a_worker_that_cannot_hide_its_credentials…`.

**Cost.** Under Landlock, a program cannot read a file or folder that is made directly in a folder above the credentials while it runs. A change there starts new keepers and interpreters.
