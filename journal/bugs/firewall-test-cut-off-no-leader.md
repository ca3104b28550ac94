# A test's firewall cut off a store that led nothing

**How it showed.** `tunnels::work_goes_round_a_firewall_that_refuses_connections_to_a_leader` failed once beside a build: all its work was done, but no tunnel had been asked for.

**Cause.** A store that is starved of CPU hands over its leaderships, and then no client needs to reach it. Pinning that store to a core with twelve busy loops brings this about at will. The logs of the failed run were not kept.

**Fix.** The test works on until the store leads again, but only if its log says that it has handed over a leadership. Every round of work must succeed, and a tunnel must be asked for, as before.

**Test.** The same.

**Cost.** None.

**Since then.** That could still fail, if the store lost an election without handing over, or did not get its place back in time. Now each round puts the firewall before whichever store leads partition 0.
A tunnel must be asked for in that round, unless that store's log shows that it lost that partition meanwhile. The test ends only with a round that has had a tunnel.
