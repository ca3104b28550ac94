# A job whose submitter had died showed a time left for ever

**Cause.** The stores could not tell a dead submitter from one that waits for workers or for its producer, since neither sends anything.

**Fix.** A submitter calls `TouchJob` every 4 s. After 15 s of silence the map partition marks the job and logs an event. The job is not cancelled, because it can be resumed.
The time of the last pinned block would have needed no new call, but a sound `run` can hold back for minutes.

**Test.** `submitting::a_dead_submitter_is_noticed_and_a_silent_producer_is_not`.

**Cost.** One call in 4 s for each submission under way, and none for a shorter one.

**Open.** A growing job that nobody has closed is not marked: programs may attach to it and leave at any time.
