# Backups that broke off filled their disk

**How it showed.** A backup of 298 MiB ran out of room. It still failed once its disk had 315 MiB.

**Cause.** Only a finished backup deleted the packs that no index names, so each failure left more.

**Fix.** A backup [begins by deleting](../../crates/db/backup/src/folder.rs) the packs after each partition's last index.

**Test.** `backups_that_break_off_do_not_pile_up_in_their_folder`.
