# Two of the mount's tests asked for more than is promised

Each failed in one of two runs of all the mount's tests, 32 at a time on 8 busy cores.

| test | failure | what it asks now |
| --- | --- | --- |
| `a_rewrite_does_not_lose_to_a_busy_writer_for_ever` | `ESTALE`, which a rewrite must give once it has stalled for 2 s | The same rewrites must succeed. One may be tried again only after an `ESTALE` that took 2 s or more. |
| `a_lock_file_that_each_holder_deletes_has_one_holder` | One process had no turn for 120 s. A waiter loses its place with each deleted file, on any file system. | The same 240 increments. Some process must have a turn every 120 s. |
