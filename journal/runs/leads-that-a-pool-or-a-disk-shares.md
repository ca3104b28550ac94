# Leads that a process pool or a local disk shares

Each was tried once on a local cluster, and on what it stands in for, with Python 3.11. None got a fix.

| lead | the try | Tablestack | the judge |
| --- | --- | --- | --- |
| `put-saves-a-half-changed-file` | A writer rests after changing half of a file. | `fs put` saves `2211`. | So does `cp`. `like_local_tools` keeps the two side by side. |
| `fsspec-append-doubles-byte-order-mark` | Two open a missing file to append `utf-8-sig`. | two marks | two marks in a local file |
| `python-library-hooks-never-run` | A module in `site-packages` registers an exit hook on import. | It does not run. | Nor does it in a pool that forks, which is the default. It runs in one that spawns. |
| `seed-sequence-differs-from-a-pool` | Four calls draw from `root.spawn(4)[i]`, with a global `root`. | 15, 431, 200, 689 | A pool has no one answer: 15, 273, 225, 354 with one worker, and 15, 941, 426, 182 or 15, 941, 233, 996 with four. |
