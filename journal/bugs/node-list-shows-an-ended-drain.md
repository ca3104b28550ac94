# `node list` showed a drain that had ended

**Who found it.** The model that merged the fixes, from a test that failed on a busy machine.

**How it showed.** A refused drain of two stores had taken back the first one's, and `node list` still showed that store as draining.

**Cause.** By reading. The list comes from the stores' own maps, which follow partition 0's commits a little later.

**Fix.** A command that ends a store's drain returns once a store has that map.

**Test.** `copies::a_drain_that_is_refused_drains_no_store`, which is unchanged. It meets this order only by chance.
