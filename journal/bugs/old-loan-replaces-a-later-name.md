# After an unsafe recovery, an old loan replaced a later file

**How it showed.** Seed 5469 of `shuffled_losses.rs`: one partition went on seeing another `/b` than the rest did. In seed 20641, two partitions passed a standing loan to and fro for ever.

**Cause.** A recovered partition gives back the loans that it remembers. One was an exclusive loan of long ago, and the home had since lent it the same name to read. The home took the old node for the end of that loan,
and wrote it over the later one, of which other readers kept their copies. If the later loan had been offered unasked, its holder kept it, and the home did not know.

**Fix.** A node that comes back for a shared loan is dropped, and ends no loan, unless it is the home that was recovered, and it has lent the name to nobody since.

**Test.** `a_loan_that_comes_back_from_the_past_replaces_no_later_file` and `a_loan_that_comes_back_from_the_past_ends_no_later_one` among the kernel's scenarios.

**Cost.** None. It is guarded as of format 9.
