# Reads that waited put every store out of memory

**How it showed.** `observer-waiting-reads-kill-stores`: about 40 reads of 4 MB each, from a read-only credential, for values of a job that did not exist yet.

**Cause.** Up to 16,384 decoded reads could wait, whatever their size, and their lists had no bound.

**Fix.** It came with [admission](../admission.md). A read's lists and names have limits, and it keeps its weight reserved from its credential's budget until it is answered.

**Test.** `cli`: `only_so_many_of_an_observers_reads_wait`, and `a_call_that_is_too_heavy_is_refused_and_the_refusal_names_its_limit` for the lists.

**Cost.** An observer with very many reads under way is told "busy", and its client asks again.
