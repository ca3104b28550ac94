# The independent check for 0.3

A model that wrote none of the product ran [the histories](../../checks/histories/README.md) on a release build of `e2210dd9`, at 1,000 night tasks a second for each cluster.
Other work kept the machine's 32 cores at a load of 75 to 310. No run lost acknowledged data. One bug was found, and four older checks proved out of date.
The scenarios `pairs`, `zones`, `cut_off`, `teams`, `exports`, `bucket` and `shapes` are new, and `stripes` now demands that stripes of width 4 exist.

| seed | scenarios | calls | faults | outcome |
| --- | --- | --- | --- | --- |
| 51001 | stripes, pairs, zones, exports | 368,265 | 49 | `stripes` and `pairs` passed. **Failed**: `register` twice, and `lineage`, both by their checks |
| 51002 | teams, bucket, shapes, cut_off | 420,067 | 37 | `cut_off` passed. **Failed**: `exports`, by the bug. `register` twice, `lineage`, `ceilings` and `shapes`, by their checks |
| 51003 | teams, shapes, zones, exports, disks, five, bootstrap, outage | 1,109,138 | 59 | passed. `exports` met the bug once, by then a known issue |
| 51005 | mixed with three stores, bucket, duels, holders_backups, cramped, backups | 915,369 | 91 | **`backups` failed** `snapshot-instant` once, by its check. The others passed. `evicted` and `mixed` with five stores were stopped unjudged, to spare the machine |
| 51006 | restored, upgraded, full, unharmed, rebuild, forced with three stores, wiretap | 647,205 | 42 | **`forced` and `wiretap` failed**, by their checks. The others passed. `aimed` was spoilt by a move of its folder, and not judged |
| 51006 | forced and wiretap, with those checks replaced; twins | 404,843 | 12 | passed |

The fixes came later, and so did [a repeat](#the-repeat-after-the-last-fix). Not run here: `mild`, `quiet`, `rot`, `slow`, `holders`, `shared`, `retired`, `giant`, `absence`, and `forced` with five stores. `upgraded` had one release on both sides, so it raised no format.

| aim | what was seen |
| --- | --- |
| stripes | Two holders of a stripe were destroyed four times, each time before a split of the network. All 288 reads of old files and their copies were right |
| moves across zones | A zone was lost ten times, nine of them while a drain or `replicas set` was under way. No write waited for over 1.6 s |
| a store that is cut off | It answered none of 579 calls in `cut_off`, and none of 973 in `zones` |
| teams | 450 looks at a closed directory were right, by the command line, jobs and SQL. No snapshot had more leases than the ceiling. Shares by weight were not measured |
| exports | No reader saw a part of an object, a losing attempt's, or a step back |
| power cuts | Eleven in seed 51003, on a file system that was shut down without flushing |

## The bug

`racing-export-fails-the-later-job`: the later of two jobs that write one URL failed with "exists already". It showed twice in the records, and in 14 of 16 tasks of its script. It has been fixed since, and these runs did not have the fix.

## Checks that were replaced

| check | why it failed | what it demands now |
| --- | --- | --- |
| `register`, for the file that mounts overwrite in place | A save now first saves what its process has written to other files, so another thread's `close` published the start of an unfinished `write`. The records do not keep the bytes. In a run of that case alone, one read of 273 was a true prefix and none a mixture, and without the other thread all 635 were whole or empty | The same, with the overwriters in a process of their own |
| `snapshot-instant`, for a backup | The restored cluster had delivered a credit that was on its way. The judge took the higher count for the original's next letter | It subtracts such credits. The kept record passes, and fails with one letter more |
| `recovers`, in `forced` | Since format 13, `status` exits with 1 until stores are added. The trial ended there, so the calls from before the recovery were judged too | `status` exits with 1, and with 0 once stores have joined |
| `stranger` | Since format 13, `/` gives the dashboard's empty page without a password | The page's bytes are a constant of the binary |

Three new checks were wrong at first. The lineage names an outside output by its path under `/.outside`. A single file that is larger than a team's ceiling is refused at once. The jobs of `bench/jobs` use the same paths for every seed.

## The new checks can fail

All eleven new lies were caught, and so were the old ones for overwrites and `snapshot-instant`. The other old lies were not told again. Seed 51004 also planted lies in the trials themselves:

| planted | caught by |
| --- | --- |
| three holders are destroyed | `two-holders`, in 16 of 24 reads |
| two zones are cut off | `writes-go-on`, `minority` |
| the directory stays open; the ceiling is two slots higher; no pause or cancellation is sent | `teams`; `ceilings`; `pause` |
| a stranger's bytes lie at the URL | `exports` |
| a job file is changed before `verify`; a value is changed on its way | `shapes`; `values` |

## The repeat after the last fix

Another model that wrote none of the product ran a release build of `289bf92d` with seed 52448, at 1,000 night tasks a second for each cluster.
Of 39 clusters, 31 reached a verdict, with 1,782,956 calls, 269 faults and 5,360,000 night tasks. None lost acknowledged data or gave a wrong answer. **Five failed.**

| clusters, by scenario and stores | outcome |
| --- | --- |
| `absence:3`, `aimed:3`, `bootstrap:3`, `bucket:3`, `cut_off:3`, `disks:3`, `evicted:3`, `exports:3`, `five:5`, `forced:3`, `forced:5`, `full:3`, `giant:3`, `holders_backups:3`, `mild:3`, `mixed:3`, `quiet:5`, `rebuild:4`, `restored:3`, `retired:3`, `rot:4`, `shapes:3`, `shared:3`, `stripes:3`, `upgraded:3`, `zones:6` | passed. `aimed` met `restart-before-excuse` twice |
| `slow:3` | **Failed** `writes-go-on`, by the product |
| `mild:5` | **Failed** `writes-go-on` and `no-rerun`, by the product |
| `teams:3`, `pairs:3`, `holders:3` | **Failed** `register` four times in all, by its check. The same records pass the mended check |
| `outage:5` | stopped unjudged, for lack of time |
| `mixed:5`, `backups:3`, `duels:3`, `twins:3`, `cramped:3`, `wiretap:3`, `unharmed:3` | not run |

`upgraded` had one release on both sides. The stores of `stripes`, `teams`, `exports`, `disks`, `holders` and `shared` had their ext4 on an image in memory. Only the lies for `register` were told.

**The first try overloaded the machine.** 21 clusters at once raised the load of 32 cores to 1,130, and adding a network device took minutes.
`aimed`, `rot`, `absence`, `retired`, `slow`, `quiet`, `evicted` and both of `mild` were stopped after 260 s, before their first fault, and begun again with the same seed.
From then on at most 12 ran at once, at a load of 180 to 780, and the processes that deal the faults had a higher priority. No cluster that had a verdict was run again.

### A slow leader hands over late

| scenario | what was seen, at a load of about 400 |
| --- | --- |
| `slow` | A store's link carried 8 Mbit/s for 12.5 s. It gave up two partitions after 4 s, and kept the third. A send whose sender was on that one took 11.7 s, though direct writes to it took at most 1.2 s |
| `mild`, five stores | A limping store gave up its three partitions after 6, 9 and 11 s. Writes to the last waited for up to 11.6 s. 51 night tasks ran again, and three functions or programs were stopped |

Each was seen once, and `mild` passed with three stores. The cause was not traced, and the two may differ. `d21d59fb` changed when a slow leader is moved, but neither scenario ran just before it, and the load may be to blame.
There is no script yet, so this is the lead `slow-leader-hands-over-late`.

### Checks that were mended

A review rejected two of the replacements above as less strict.

| check | what it demands now |
| --- | --- |
| `recovers`, in `forced` | Three survivors must heal before any store joins. Only with fewer do stores join first |
| `register` | A second file is overwritten by the process that also saves other files. A read of it may give the true start of a version that is being written, and nothing else that is not whole. 14 or more reads did. Three new lies were caught |

That check was wrong at first: it took a refused overwrite for one that had saved nothing. In all four complaints the rival wrote 2.3 MB and was refused later, so it could have saved its start.
That is inferred from the times, since no read saw those starts. Such a rival now counts, in that file alone and only if it is longer than a page. Two more lies show that the rest still fails.
The clusters that began after that change were judged by it: `bucket`, `five`, `upgraded`, `mixed`, `holders_backups`, `bootstrap`, `restored`, `full`, `rebuild` and `mild:5`.
