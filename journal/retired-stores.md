# Retired stores

**Problem.** Three founders were replaced and removed, and booted again: one as it had died, one from an old copy, one empty. Among themselves
that is a cluster with one lost disk, so they served. With an access file that listed all six stores, 9 of 20 reads were stale, and 8 of 20 acknowledged
writes never reached the cluster. [The journal on membership](membership.md) had called this a half-closed hole, and left it to the operator.

Nothing on their disks can tell them. But three others may know, and each is now used.

| who knows | what it does | the price |
| --- | --- | --- |
| the cluster | The map's leader sends the map to every removed or silent store, every 150 ms. A store that starts listens for 400 ms | a refused connection for each call; 400 ms more after a power cut |
| a store that the old map names | A store that starts greets the 16 youngest, and waits up to 2 s for their answers | that wait after a power cut, if one is dead |
| the client | It asks up to six witnesses, and takes the newest map. It refuses a map that has never heard of a silent store in its file | up to six handshakes; 250 ms while a store's machine is unreachable; a wrong address in a file is now an error |

The two waits hold only an inquiry that needs the word of other suspects. If a majority of the voters never restarted, one of them would have heard of
any later generation. A first version waited always, and so left every restarted store without its vote for some 300 ms longer.

**What failed.** We had taken a running client for safe, since it follows the map. The first trial of `retired-stores` showed otherwise, with a history that no order explained, and so did seed 366 of `--retired`.
In that seed a client had the newest map, but took the retired stores' word on who led. It now ignores a store whose map is far behind. And a client can miss the last moves, since it hears of a map only when it is turned away.
So replicas that have cleared each other while a store of their map was silent are *unconfirmed*: their leader refuses each connection until its client has asked witnesses. A healthy cluster never pays for that.

**Options that were left**, by reasoning alone.

- *Ask every listed store.* Nine hundred worker processes would shake hands with a hundred stores each.
- *Have every store that starts wait for all the others.* One dead store would stop partitions that it has nothing to do with.
- *Leases from the map partition.* Retired stores have a map partition of their own.
- *Have the client keep the newest map on its disk.* It needs a place to write, and a restored backup would lock every client out.

**Versions.** Retired stores go on making versions of their map, two for each silence, and soon had a higher one than the cluster. Then neither they nor a client would
believe the cluster. Ordering maps by more than a number would have touched every message. Instead the number leaps: by 2¹⁶ when the map partition's voters change, by 2²⁸ when a store is
removed, and by 2⁴⁴ at a forcing.

**What is left** is in [the guarantees](../docs/guarantees.md#what-all-promises-assume). A client that lists only stores which the retired ones know, and that like them
reaches no current store, hears just what it would if those stores were dead. It must then be served.
