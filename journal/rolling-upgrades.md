# A cluster agrees on its format through the map

**Problem.** Processes of different formats refused each other, so an upgrade stopped everything, and the running tasks ran again.

**Options.** No figure decided between them.

| | built | why not |
| --- | --- | --- |
| switch at a checkpoint, as TigerBeetle does: the new binary carries the old one, and runs it until all replicas have a checkpoint of one entry | no | Then every store restarts at the same moment, and loads its checkpoints: far over 3 s on a large cluster. Workers would have to restart in that moment too, with their tasks |
| freeze the old release's services in the new one, as [for format 11](old-behaviour.md) | no | The frozen code would have to serve, with reads, pushes and SQL, and its handover holds a partition up for as long as it takes to copy all rows |
| agree on the format through the log | yes | Chosen. The switch is one header's number, and pages are converted as they are next written |

**It does not free a release from its predecessor's procedures,** which we had hoped for. While old and new replicas run one log, the new one must behave as the old. So changed behaviour needs a guard, in any design that keeps serving with one binary.
A later release can move guarded behaviour into a frozen crate, and then upgrades from those formats only with an outage.

**Values in flight.** Processes hear of the raise at different moments, and calls, answers and pushes travel as bytes inside other values. Giving each such container a format would have touched dozens of sites, and one that is forgotten fails only in a race.
Instead the codec marks a whole value if it has written a field from after format 12. Marking every value would have changed the hashes that are taken of encodings, such as a cluster's history. In a build of format 12 all this compiles to nothing.

**Found on the way.** Three things would have broken the first build of format 13. `Occasion::Upgraded` would have run format 11's conversions again. Format 12's partition messages would have been translated as format 11's. The hash of a task's needs would have changed.

**Trial.** `checks/upgrade/roll.py` ran two development builds under a night of 60,000 tasks, at a load of about 200. None of 661 calls failed, the longest took 1.58 s with its process's start, and no task ran again.
The first try failed, since the made-up release had grown a row without keeping its leaf size. Its store refused the old checkpoints. Only development builds check that.

The trial leaves out mounts, Python, and a new field in a worker's exchange. The marks have no test in a build of format 12, which cannot make one.

## How it works in format 12

The map names the cluster's format, and each leader logs a new format once it has that map. A partition puts off calls and batches of a format that it has yet to reach.
