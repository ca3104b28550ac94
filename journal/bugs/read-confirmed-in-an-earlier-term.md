# A leader's first read could count as confirmed by a round of an earlier term

**How it showed.** Seed 7 of the simulator's `--twins`, once other changes had shifted it: a leader that was cut off answered a read in the millisecond in which it came. Such an answer can be stale.

**Cause.** Each leader numbers its rounds of ReadIndex from 1. Raft keeps confirmed rounds in a list, which only a leader empties. A leader that got the answers to its first round and the news of its successor in one batch left that round in the list.
When the same process led that partition again, its first round had the same name, and was confirmed at once.

**Fix.** A new leader empties the list.

**Test.** `what_was_confirmed_in_an_earlier_term_confirms_no_read` in `elections.rs`.
