# A nearly full holder stopped a rebuild

**Found by** a model that tested `e2210dd9`.

**How it showed.** The successor had 2 to 8 MiB of room, and fetched the same blocks for ever. A drain neither ended nor timed out.

**Cause.** It refused a batch that did not fit, and still reported room. Its vain fetches passed for progress.

**Fix.** A holder that could not save a copy reports no room for a minute, or until it has more. Only saved bytes count as progress.

**Test.** The simulator's `a_successor_with_some_room_but_too_little_says_that_it_is_full_and_makes_no_progress`. It was not run without the fix: what it asserts is what the script showed to be false.
