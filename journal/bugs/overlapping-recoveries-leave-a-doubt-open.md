# Two unsafe recoveries that overlapped left a doubt open for ever

**How it showed.** By reading, and then in a scenario. Partition 3 was recovered just after it had heard of partition 1's recovery, and lost that. From then on no old file gave its disk back.
Each later unsafe recovery, also one that had lost nothing, did the same to all files written until then.

**Cause.** A recovered partition [asks the others](forcing-keeps-disk-for-good.md) whether they have acted on its lost time, and frees wait until all have answered. It never asked again.

**Fix.** If it hears of the recovery of one that has yet to answer, it sends that one a second question. Streams keep their order, so if the second answer comes without the first, that is lost.
Old blobs are then kept for good, since nobody can tell what had been acted on, and the doubt ends.

**Test.** `a_doubt_whose_answer_was_lost_ends_and_keeps_no_later_file` among the kernel's scenarios.

**Cost.** Format 11 has two more partition messages. Files from before those two recoveries still give no disk back, which is the known issue `forcing-keeps-disk-for-good`.
A doubt that format 10 has left open is ended only by the next unsafe recovery of either partition. Ending it at the upgrade would have kept every file written since.
