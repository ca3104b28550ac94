# A running worker stayed in the old format after `upgrade`

**Found by** a model that tested the upgrade and had not written it.

**How it showed.** After `upgrade`, a worker that had kept running replaced an output under `--reuse`. An earlier job then read the later job's bytes, and was done. It showed on 5 of 8 clusters.

**Cause.** A client learned the format only from a store's status, which it asks for on a new connection or in trouble. Until then it encoded its calls in the old format, and so dropped the fields that say whose file a task has replaced.

**Fix.** Each push of assignments names the format, and the worker adopts it before it starts those tasks. A store also sends its status to all clients when the format is raised, as it already did for new stores. That reaches mounts and Python programs.

| option | why not |
| --- | --- |
| Only send the status | A replica thread hears of the raise from the log, which can be before its store has saved the map. A task could start in between |
| Name the format in every frame | Each frame would need a mark, which costs 12 bytes and a copy of the frame |
| Refuse reports in an older format | Attempts that began before the raise would all run again |

Assignments were also encoded without a mark, so no field could have been added to them. They now have one.

**Tests.** `raising` among the cluster tests, and `calls_are_in_a_format_that_a_leader_has_named_before_the_map_has_it` in the driver.
