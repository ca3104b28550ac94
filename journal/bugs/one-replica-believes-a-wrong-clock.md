# With one replica, one wrong clock dated all later rows

**How it showed.** `one-replica-believes-a-wrong-clock`: one store of three booted once with its clock a year ahead. After it was put right, new files were still dated next year.

**Cause.** Where each partition has one replica, a store believed its own wall clock, in case that it heard no other. But every replica thread greets the other stores as it starts, so it does hear them.

**Fix.** Only a cluster's sole store believes its own wall clock, also if it is left alone later. Any other needs a second one, as with three replicas.

**Test.** `nor_does_it_where_each_partition_has_one_replica` and `a_store_that_is_left_alone_believes_its_own`, in `clock/tests.rs` in `crates/db/replica`.

**Cost.** A store that starts while all others are down goes on from the end of its log, so its dates lag until it hears one. A sole store has nothing to check its clock against.
