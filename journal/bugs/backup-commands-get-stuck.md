# A damaged manifest blocked all later backups, and a newer backup closed an older cluster

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** After one flipped bit in `manifest`, every backup into that folder failed. A restore of a backup of format 13 closed a cluster of 0.2, and only then was refused.

**Cause.** Only the manifest was asked whose backup a folder has. Nobody compared the two formats.

**Fix.** The newest intact index speaks for a damaged manifest. An index that cannot be read for another reason fails the backup. `restore` compares the formats first.

**Test.** `whole_backups::a_backup_mends_a_damaged_manifest_unless_the_folder_is_another_clusters`, `whole_backups::a_backup_of_a_newer_format_is_refused_before_the_cluster_is_closed`.
