# Two workers that could not read a file stopped all its readers

**Found by** a model that tested the system at its limits. The fix for [one such worker](one-blind-worker-stops-all-readers.md) had only raised the number.

**How it showed.** Two of seven workers were out of descriptors. The five sound machines idled for 47 s of 80, while 3,000 tasks waited for a file that they had just read.

**Cause.** A partition believed any two nodes that missed a file, whatever the others did.

**Fix.** An attempt that is done has read its inputs, so those are no longer suspects, and hold up no other task. That is a fact, where the count of witnesses was a guess. It needs format 15.

**Test.** `a_file_that_a_task_has_just_read_holds_up_no_reader_whoever_has_missed_it`. The tester's job takes 32 s, as with one blind worker. That build also kept tasks off a worker without descriptors, so the script does not tell the two fixes apart.

**What is left.** If no sound worker has a reader under way, the others still wait for the next scout, 15 s or more. While a file really is out of reach, workers that have it in their caches let further readers try in vain.
