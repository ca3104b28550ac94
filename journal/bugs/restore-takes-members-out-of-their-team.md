# A restore took members out of their team

**Found by** a model that tested `e2210dd9`.

**How it showed.** Credentials were issued with `--team` in the new cluster, before the restore. Afterwards they had no team, and no ceiling.

**Cause.** The backup's teams replaced the new cluster's.

**Fix.** From format 15 on, the new cluster's members and teams are added to the backup's.

**Test.** `a_restore_keeps_the_teams_of_both_clusters`.
