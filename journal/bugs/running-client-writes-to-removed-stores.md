# A running client wrote to removed stores

**How it showed.** `running-client-writes-to-removed-stores`: removed stores booted again, and a client that had been idle through their replacement
wrote to them. Most of its acknowledged messages were lost.

**Cause.** A client heard of a new map only when it was turned away, and sent its calls to whichever store its map named.

**Fix.** [Stores that the cluster can reach](../retired-stores.md) already exit before they serve. For those that it cannot, a store now sends its map
to every connected client when a store joins or is removed, when the map partition moves, and when it has lost its own last replica. A client
asks each new connection for its status first, and sends nothing else to a store whose map is far behind its own.
A client that had no connection asks the stores that were added to its access file.

**Test.** `a_client_that_was_idle_through_the_move_does_not_use_them` in `retired.rs`.

**Cost.** Protocol: a status that nobody asked for, on each connection at each such change. One more round trip for a new connection.
[The guarantees](../../docs/guarantees.md#what-all-promises-assume) say what is left, and why no rule can close
it.
