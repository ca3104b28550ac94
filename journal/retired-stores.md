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

**What is left** is [listed below](#which-clients-can-be-misled). A client that lists only stores which the retired ones know, and that like them
reaches no current store, hears just what it would if those stores were dead. It must then be served.

## Which clients can be misled

Stores that a partition has *moved away from* can revive it, if they boot from disks that do not know of the move. That takes all of them being out of the cluster's reach: no current store gets a message
through to them within 0.4 s of their start, and none that their map names answers within 2 s. They stop as soon as one does, and what they have saved meanwhile is kept in their folders, and never mixed with the cluster's log. Until then they serve stale reads, and accept writes that the cluster will not have, to these clients only:
- one that starts, lists no store that they have never heard of, and gets no answer within 0.25 s from a current store that their map names (of which it asks six at most). To it, that store is simply dead.
  If its file has other names for the stores than the map's, only the length of its list can tell it;
- one that has run since before the move, had no connection to any store while that went on, and gets no such answer from a current store that their map or its access file names.
  A connected client is sent the new map, even while it is idle, and then uses no store whose map is far behind;
- psql, a browser or Prometheus that is pointed straight at one of them. `tablestack sql --url` and `tablestack dashboard` name only current stores.

That is the known issue `retired-stores-revive`, and no rule can close it. Those stores and that client hold the same bytes, and hear the same messages, as after a power cut in a cluster that never moved, and then they must serve.
A store that has heard of its removal leaves [a mark beside its folder](bugs/older-folder-revives-a-removed-store.md), and then starts from no older folder in that place. But one that was down has none, and an older image of the whole disk takes it back.
