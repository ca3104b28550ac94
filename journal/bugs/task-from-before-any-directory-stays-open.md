# task-from-before-any-directory-stays-open

The folder of a task that began before the cluster's first team directory was set could be read by other teams' programs until that task ends.

**Who found it.** The model that fixed [the case of later directories](running-task-stays-open-after-its-directory-closes.md).

**How it showed.** A program that was started after `team set --directory` read the input of one that ran already.

**Cause.** While no team has a directory, tasks' folders lie in the scratch folder itself, where nothing covers them.

**Fix.** A keeper of a realm covers the task folders that lie in the scratch folder itself, with a mount or by Landlock. That costs other clusters nothing, and ends no attempt.
[The other direction, and `--run-as`](open/program-from-before-any-directory-reads-teams.md), stay open.

**Test.** `programs::realms::a_task_that_began_before_the_clusters_first_directory_is_hidden_from_later_ones`.
