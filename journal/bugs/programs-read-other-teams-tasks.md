# A program could read other teams' running tasks and cached inputs

**Found by** a model that read the manual of `e2210dd9`.

**How it showed.** The manual admitted it, even under `--run-as`.

**Cause.** All programs of a worker have one user, and all their folders and one cache lay open in the scratch folder.

**Fix.** See [realms](../realms-on-workers.md). It needs format 15.

**Test.** `programs::credentials::no_guard_lets_a_program_read_the_running_tasks_or_cached_inputs_of_a_team_with_a_directory`, under user namespaces, Landlock and `--run-as`. On a build from before the fix, its first search finds the cached input.
