# Sound readers wait for a slow holder

**Found by** a model that tested `e2210dd9`.

**How it showed.** One of eight holders has a hundredth of the link, and no worker. Sound machines take 26 to 31 s to read 200 MB, against 0.5 s if that holder is dead, or if there are four holders and so no stripes. 3 of 3. With `CROWD=1` the slow holder has none of the file, and as a sharer holds up all seven readers: 19 s against 0.7 s, 2 of 2. `status` exits with 0.

**Cause,** as read at that commit. `db/driver/src/hedge.rs:137` makes a detour from a slow source only if the same list has another. A stripe's part and a sharer are each alone in theirs, so `note_trouble` is never called, and the other parts are never asked. Call it for a sole source too.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/gray/sound-readers-wait-for-a-slow-holder.py) shows it.
