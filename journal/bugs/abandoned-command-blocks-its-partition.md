# A command that had timed out blocked the readers on its own partition

**How it showed.** `abandoned-command-blocks-its-partition`: with a partition down, `fs rm` of a directory timed out. Files below it that could be read before no longer could,
if their reads ran on the command's partition. And the command stayed parked, to take effect whenever the outage ended.

**Cause.** A partition has one request for a name, with its greatest need, so its readers could not overtake its writer. Nobody overtook a writer that waited for a read lock.
A writer gave its partition's copy of a directory back to a home that was down. And nothing ended a parked call.

**Fix.** The home tells whoever waits that the name is [held up](../../crates/os/files/src/sharing/held_up.rs), and when that is over. Meanwhile a partition asks only for what its readers need.
Readers also overtake the recall of a read lock. A shared directory goes back for a writer only once its home has answered.

A call that is 10 s old and waits for a partition that seems down [expires](../../crates/os/files/src/procedures.rs). The refusal is saved under its id, so no late copy can take effect, and only then does
the driver make the call anew, with a new id and within the same timeout. A call that has linked an upload cannot be made anew, and expires when its answer would have been forgotten anyway.

**Test.** In the kernel's `outages`: `readers_overtake_a_writer_on_their_own_partition`, `readers_overtake_a_writer_that_waits_for_a_read_lock`, `a_writer_gives_up_no_copy_of_a_directory_to_a_home_that_is_down` and
`a_call_that_waits_for_a_partition_that_is_down_expires_and_never_takes_effect`. The simulator's `outages` have the driver's part, and all workloads under long outages.

**Cost.** Format 9 has two tables, three partition messages and the refusal `Expired`. To change a directory's name where it was being read takes one more round trip. After an outage, a writer waits up to a second longer.
A call that is made anew loses its age among the waiters. While a partition has 65,536 unanswered requests for loans, no call expires there.
