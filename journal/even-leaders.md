# Even leaders

**Problem.** On sixteen stores one led three work partitions and another one, and [the night was slower than before](where-the-time-goes.md). The planner counted the map partition as a leadership, and moved one only between two stores that share the partition.
Consecutive stores had hidden both faults. [Groups of stores](number-of-replicas.md#few-pairs) showed them.

| option | new clusters with a gap of two, of 150 with 3 to 32 stores |
| --- | --- |
| deal the work partitions first, and the map partition last | 47. All have several stores in a zone |
| that, and pass leaderships along alternating paths, without counting the map partition | none |

**Choice.** Both. The second also serves clusters that have grown or lost a store. The logs of formats 11 to 13 replay with the old rule.
