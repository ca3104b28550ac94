# The scrub ended its store when it met fresh damage

**How it showed.** `damage::the_scrub_mends_logs_and_checkpoints` failed once, at a load average of 300 to 500. The log's engine had panicked in the scrub's thread, over a wrong checksum.

**Cause.** Once a checkpoint has replaced damaged entries, the scrub has the engine copy the rest to new files. The test had damaged another entry between the scrub's check and that copy,
and the engine panics at what it cannot copy. On a real store that window is as long as the scrub of the blob logs.

**Fix.** The copy runs on a thread of its own, where a panic over a damaged record is an error and not the store's end. The next pass mends that entry, and copies again. Any other panic still ends the store.

**Test.** `store`: `a_move_to_new_files_that_meets_damage_fails_and_works_once_that_entry_is_dropped`.

**Cost.** None. An ordinary purge had [the same fault](purge-dies-of-damage.md).
