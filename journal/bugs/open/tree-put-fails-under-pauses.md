# tree-put-fails-under-pauses

`fs put --recursive` over a very slow link can give up, though bytes keep moving.

**Who found it.** A model that tested [the fix of a tree's put](../tree-put-gives-up-on-a-slow-link.md). `e2210dd9` fails with a single pause.

**How it showed.** [Its script](../../../checks/known/links/tree-put-fails-under-pauses.py) has the steps. With six pauses of a store it exited with 3 in seven runs of seven. With no fault it did so in three of eight, at a load of 200 to 390.

**Likely cause.** A call that has been turned away once gets no more credit for a moving link.

**Fixed in part.** A call that expired within a second after its timeout got no new one. Now every call that expires on a slow link begins anew: `a_call_that_expires_on_its_way_is_made_anew_whenever_that_happens`. Four runs without a fault then passed, and two of three with the pauses.

**Not fixed.** With credit for every try, a large call to a partition without a leader would never time out.
