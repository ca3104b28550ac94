# A program from before any directory reads teams' tasks

**Found by** the model that wrote [the realms](../../realms-on-workers.md), and shown by the one that fixed [the other direction](../task-from-before-any-directory-stays-open.md).

**How it showed.** A program runs when the cluster's first directory is set, and reads the input of a team's later task. [The script](../../../checks/known/teams/program-from-before-any-directory-reads-teams.py) shows it.
From reading: under `--run-as` the modes stop that, but nothing hides the earlier program's own folder. And a task that was leased before the closing, and gets a new keeper after it, is not hidden from programs that began in between.

**Cause.** While no team has a directory, a keeper covers no folder of realms, and a running program's guard cannot be tightened from outside.

**Not fixed.** No code was tried for this direction. To end those programs would repeat days of work, and fail the tasks that run once.
To cover the realms' folder in every cluster would leave that folder in every scratch room, restart programs when it is cleaned, and under Landlock hide what programs make in `/tmp`.
