# Readers of a file that was back waited behind those of one that was not

**How it showed.** By reading [the fix for replaced files](replaced-input-waits-behind-a-stranded-one.md), and then in a scenario of the kernel. Two files of one partition were stranded, and each had 40 readers.
The bytes of the second came back, as when one of two dead stores returns. Four minutes later none of its readers had been tried.

**Cause.** Such tasks [are let out one at a time](readers-of-a-stranded-file-hold-slots.md), by job and number, and each turn in vain takes 75 s. The file is still the same, so looking it up again tells nothing.

**Fix.** The partition [keeps one task](../../crates/os/scheduler/src/attempts/probes.rs) for each job and set of inputs that has been tried in vain, up to 64. These get every other turn.

**Test.** The kernel's `resting_readers::those_of_a_file_that_is_back_do_not_wait_for_a_turn_of_each_reader_of_another`.

**Cost.** Two more fields in format 11. A worker does not say which input it lacked, so the wait is up to two turns for each such set. A task that none of those stands for has its own turn half as often as before.

**A second fix.** Where the readers of the stranded files all had different inputs, each was a set of its own. With four of those, the fifth reader still waited 100 s after its file could be read.
Since [holders](../owners.md), every partition hears when a store or a holder returns, and then lets all resting readers try once. The same script then took 14 s, in one run of each.
The test is `resting_readers::all_of_them_try_once_more_when_a_holder_returns`. Readers of small files that are still stranded take a slot for that one try, so a mended reader can wait 15 s for each round of them.
