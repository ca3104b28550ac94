# After any unsafe recovery, old files gave no disk back

**How it showed.** `forcing-keeps-disk-for-good`: a file was saved, two stores of three were abandoned, and the file was deleted. Its 40 MiB stayed, though nothing had been lost.

**Cause.** A work partition that goes back can drop a reference twice, so [all partitions kept their old blobs for good](forcing-then-delete-destroys-other-files.md), whether or not that could have happened.

**Fix.** References travel only in the streams between work partitions. A recovered one tells each other which batch it remembers having sent last, by number and time. If all have received just that one, whatever it did in the lost time is undone everywhere, and the counts are right.
Until all have answered, frees are put off. If one has received another batch, old blobs are kept for good, as before.

**Test.** `old_files_give_their_disk_back_if_no_other_partition_has_acted_on_the_lost_time` and `a_free_waits_until_all_have_said_whether_they_have_acted_on_the_lost_time` among the kernel's scenarios. The simulator's `--unsafe-recovery --bystanders` shows that no other file is harmed.

**Cost.** One more row is written for each delivery of batches. Format 9 has four more tables, some variables and three more partition messages.

**Open.** If another work partition had acted on the lost time, or the recovered one was out of step, old bytes are still kept for good. The script in `checks/known` now shows that. Finding the right counts would take a walk over every row and every batch of the cluster at one instant,
and a mistake in it would free another file's bytes. That was not tried.

**Later.** [The repair](../repair.md) counts all references anew while the cluster is closed. That closed the known issue. The test is `all_that_was_saved_before_a_loss_is_kept_and_gives_its_disk_back_when_it_is_deleted` in `repairs.rs`.
