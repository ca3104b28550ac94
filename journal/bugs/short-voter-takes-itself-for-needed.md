# A voter without room filled its disk though nobody needed it, and that stopped all work

**How it showed.** In a test for [another bug](deleted-bytes-logged-as-damaged.md), in four runs of five. The store with the smallest disk came back while both others were up, and said that it caught up "to make a majority". It then fetched bytes deep into its reserve, and the cluster started no work.

**Cause.** It [takes the rows alone](short-voter-blocks-deleting.md) if the voters that have committed as far as the checkpoint are no majority, and it looked once. But the checkpoint is written for this transfer, and the other follower hears only a heartbeat later that its last entry is committed.

**Fix.** It keeps looking for two seconds, and is needed only if it seems so each time.

**Test.** `full_disks::a_voter_that_has_no_room_and_is_not_needed_stays_behind_and_calls_nothing_damaged`. It cannot force the moment of the look.

**Cost.** A partition that does need such a voter waits two seconds longer.
