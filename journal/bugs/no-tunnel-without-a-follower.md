# A client that reached no follower of a leader got no tunnel

**How it showed.** By reading, and then in a test: with a firewall between a client and three stores of four, every command timed out, though the fourth store reached them all.

**Cause.** A client asked for a [tunnel](../workers-cut-from-a-leader.md) only on a follower's word that the leader lives.

**Fix.** After 5 s it takes the map's word, and asks any store that has just answered. By then the map has called a dead store silent, so a failover still opens no tunnel.
A map whose own partition has been seen without a leader is not believed.
At first this worked only if the first tunnel led to the leader. Otherwise the client heard a follower through it, and asked that one for the next tunnel, for ever. Now it asks only stores that answer it directly.

**Test.** `tunnels::a_client_that_reaches_no_replica_of_a_partition_goes_by_way_of_another_store`, and `no_tunnel_is_asked_of_a_follower_that_is_heard_only_through_another` in the driver.

**Cost.** Each such connection waits 5 s, so a worker's running programs start again when the cut begins. While partition 0 is down, a client that does not notice tries a tunnel to a dead store every 5 s.
