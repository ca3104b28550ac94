# A store that came back filled its own disk

**How it showed.** `returning-store-fills-its-disk`: a store was down while 180 MiB were deleted and as many written, on disks of 300 MiB. It died at each start, with a full disk.

**Cause.** Catching up wrote the new bytes first. The dead ones were released only after the checkpoint had been installed.

**Fix.** If both may not fit, the receiver first releases what the incoming tables do not refer to. It keeps the blobs after its own checkpoint, so a crash leaves a log that passes its check. If there is still no room, it takes nothing and stays behind. The log may bring old blobs too, so a follower that is short of disk refuses those, and its leader sends it a checkpoint.

**Test.** `full_disks::a_store_that_was_away_frees_what_was_deleted_before_it_takes_what_was_written`, and the scenario `full_disks::a_follower_without_disk_catches_up_by_a_checkpoint_and_not_by_blobs_that_have_been_replaced`.

**Cost.** A follower that falls behind while it is short of disk stays so for 3 to 6 s longer, until its leader notices. If the partition needs it for a majority, the partition waits too. One that cannot hold its partition at all [takes the rows alone](short-voter-blocks-deleting.md).
