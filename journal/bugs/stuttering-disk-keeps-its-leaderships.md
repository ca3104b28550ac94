# A store whose disk stuttered kept its leaderships

**Found by** a model that tested the fix which moves a leadership only for a delay that lasts. That fix had caused it.

**How it showed.** A store's disk stood still for half of every second, or 150 ms of every 300. It still led after 45 s, and a user's writes waited out each stall. The build before gave way within 2 s.

**Cause.** A beat of slowness had counted for up to four beats, and now counted for about one. A quick beat still took a whole one off, so the two halves cancelled out.

**Fix.** A quick beat takes off a fifth, as it did already under a heavy load.

**Test.** `a_disk_that_stands_still_half_of_the_time_moves_its_leader`.

**Cost.** On a store with little load, two slow writes of most of a second within a few seconds move its leaderships.
