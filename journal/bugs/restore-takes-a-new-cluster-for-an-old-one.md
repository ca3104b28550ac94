# A restore took a new cluster for one of format 12

**Who found it.** The model that merged the fixes, in a fault trial with backups.

**How it showed.** A restore right after the new stores' start was refused, since "the backup is in format 13, and this cluster in format 12".

**Cause.** Stores that have yet to form a cluster give out a map without a format. An earlier fix compared the backup with that map.

**Fix.** If the command's map is from before the bootstrap, it waits until partition 0 has a later one. Asking only once still failed the trial, since that partition answers a moment before it has logged the map.

**Test.** `whole_backups::a_restore_may_connect_before_the_new_cluster_has_formed`.
