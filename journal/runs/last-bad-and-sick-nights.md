# The last bad and sick nights of format 15

**The questions**, written before the runs. One machine cannot answer them, since it carries neither a thousand nodes nor 40,000 tasks of 75 kB a second.

1. [The bad night of seed 12](bad-and-sick-nights.md) stalled for 40 s. Does the store with the slow disk now keep up, and does the night meet its targets?
2. Does the sick night now end, and in time? What do sick workers still keep, and for how long?
3. Does the final build do the same on new seeds?
4. On sixteen stores, is the final build as fast as `e2210dd9`?
