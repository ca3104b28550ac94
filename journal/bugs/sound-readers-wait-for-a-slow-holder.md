# Sound readers wait for a slow holder

**Found by** a model that tested `e2210dd9`.

**How it showed.** One of eight holders has a hundredth of the link, and no worker. Sound machines take 26 to 31 s to read 200 MB, against 0.5 s if that holder is dead, or if there are four holders and so no stripes. 3 of 3. With `CROWD=1` the slow holder has none of the file, and as a sharer holds up all seven readers: 19 s against 0.7 s, 2 of 2. `status` exits with 0.

**Cause,** as read at that commit. `db/driver/src/hedge.rs:137` makes a detour from a slow source only if the same list has another. A stripe's part and a sharer are each alone in theirs, so `note_trouble` is never called, and the other parts are never asked. Call it for a sole source too.

**Fix.** A request that has had its head start is hedged if most other holders have been four times as quick meanwhile, or on a detour. That now holds for a sole source too, if the block has other parts, and for a sharer.

**Test.** `readers_and_writers_pass_over_a_slow_holder_without_a_worker_and_name_it` in `crates/testing/sim/src/stories/sickness.rs`.

**Cost.** A block that is on its way may be fetched twice.
