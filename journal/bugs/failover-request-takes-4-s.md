# A large write waited 4 s for a dead store

**Who found it.** The simulator, in seed 46006553.

**How it showed.** A request took 4.05 s after a store was killed, where 3 s are allowed. A trace showed that it was a write of 64 KiB. The earlier guess about reader bits was wrong.

**Cause.** Another store had restarted, and its holder was not admitted until half a second after the write began. So the volume needed the dead store.
The writer waited 3 s for a tunnel to it, and then rested 1 s before it asked for another volume. This is from reading, and fits the trace.

**Fix.** A writer waits for no tunnel to a store that refuses connections and that the map no longer calls up. The rest counts from the start of the try.

**Test.** `a_large_write_does_not_wait_for_a_tunnel_to_a_dead_store` runs the seed.

**What is left.** The map takes 3 s to call a store silent, so a write that begins at the kill can still wait that long.
