# A rebuild filled the healthy stores' disks

**How it showed.** `rebuild-fills-the-disks`: one store of four died. Its replicas were rebuilt on stores that had no room for them, two of which stopped with a full disk, and again at every start.

**Cause.** Neither the planner nor the receiver of a checkpoint looked at the disk.

**Fix.** A receiver works out from the checkpoint's rows what it needs, counts what its other transfers have yet to write, and looks again before each batch. A learner takes nothing that would touch the reserve, and no entries while its store is short of disk. The store then tells the map partition which replicas it declines. The planner gives those moves up and looks elsewhere. A store that is short of disk or memory declines all. Memory is not reckoned beforehand, so the two moves that are under way can still take a store beyond its limit, until the shortage is severe.

**Test.** `full_disks::a_replica_is_not_rebuilt_on_a_store_that_has_no_room_for_it_but_on_one_that_joins`, `full_disks::a_store_that_is_short_of_memory_is_given_no_replica_until_it_has_room`, and the scenario `full_disks::a_learner_without_disk_takes_nothing_and_its_move_waits_for_room`.

**Cost.** A partition stays short of a replica, and a drain waits, for as long as no store has room. The map has a new field, and stores a new message.
