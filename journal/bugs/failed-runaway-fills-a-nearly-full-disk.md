# A store stayed short of disk after a runaway had failed

**Found by** a model that tested [the rule for runaways](runaway-on-a-small-disk-stops-all-jobs.md), on a store with 56 MiB above its reserve.

**How it showed.** A function spawned without end, and from then on a put of one byte was refused.

**Cause.** We had blamed the rule, but the job did fail in time. Its log took the disk into the reserve for some seconds, and checkpoints then gave back 26 MiB more than the reserve.
A shortage ended only a thirty-second above the reserve, which is 32 MiB by default. So any store that had been short, and had less than that to spare, refused work for good.

**Fix.** That margin lapses once the disk has had its reserve for five seconds.

**Test.** `full_disks::a_store_that_has_its_reserve_again_takes_new_work_however_little_it_has_beyond`. The script passed three times of three with 56 MiB, and once each with 40 and 24.

**Cost.** A disk that hovers at its reserve may change between short and not short every five seconds. With so little room a runaway still has new work refused for 7 to 14 s.
