# Pipelined reads put stores out of memory

**How it showed.** `observer-pipelined-reads-kill-store`: 16,000 requests for a page of tasks, of 20 bytes each, in one write.

**Cause.** A leader answered a whole round of reads before any outbox saw one of the answers.

**Fix.** It came with [admission](../admission.md). An observer has only so many reads under way, and a leader makes only 4 MiB of answers before it passes them on.

**Test.** `cli`: `an_observers_pipelined_reads_do_not_pile_up`.

**Cost.** An observer with very many reads under way is told "busy", and its client asks again.
