# An observer's lookups slow a failover on a starved machine

**Still open**, as the known issue `observer-slows-failover`.

**How it showed.** In [two trials](../checks.md#an-observer-on-a-starved-machine). In its script, three stores share one core with 28 spinners. After a leader's death, writes then took 2.6 to 6.3 s in three runs, and over 13 s in four with the observer.

**Cause.** Lookups are logged, and are bounded in flight but not in rate. So they can take all the time that the stores get, and a new leader first runs those since the last delta.

**Why it is not mended.** No fix was built. A fixed limit on their rate does not bind on a machine that is slow enough. A rest after each heavy lookup would slow an honest observer's `verify`, and a hostile one would send many light ones.
They need a share of a replica thread's time, with the work that parked lookups cause on other partitions, and nothing measures that yet.
