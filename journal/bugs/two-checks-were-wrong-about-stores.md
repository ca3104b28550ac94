# Two checks failed on what stores must do

**Who found it.** The check for 0.2, and a later run of the attacks.

**The history `twins`** failed `stays-up`, since a store that wakes beside its replacement exits. It must, or two processes would act as one holder.
The history now expects that exit, of that store only, with its code and its message. Any other end still fails.

**`test_what_an_entrys_sender_lacked_is_refilled`** got no commit for 30 s, on a build of 0.2 too. Its 1,100 writes took 14 s, during which the follower was cut off.
After 10 s a follower is excused, and [cannot stand in](open/excused-store-cannot-stand-in.md) for the store that the test kills. The test now writes the same files from 32 threads, and passed.

`test_a_refill_outlasts_a_new_checkpoint_and_a_crash` and `test_thousands_of_tasks_with_one_report_each_do_not_outgrow_the_stores` had failed at a load of over 150.
Each passed once, unchanged, at a lower load. Their failures are not explained.
