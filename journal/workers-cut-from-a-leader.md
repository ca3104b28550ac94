# A leader that no worker can reach

> Since then, [any store can be the one in between](bugs/no-tunnel-without-a-follower.md).

**Problem.** All workers are cut from one store, and reach the other two. The stores reach each other, so that store goes on leading. In an attack, 410 of 600
tasks were still ready after 40 s, and `status` exited 0.

| option | for | against |
| --- | --- | --- |
| a leader that hears from no worker hands over | no change to the wire | It keeps up with the log, so it is handed everything back, and each time all leases there expire. Bulk partitions and the map ask for no workers, so they would stay. And silence is weak evidence |
| workers say whom they miss, and that store is handed nothing | no second hop | Two groups of workers may miss different stores. Any worker's file could move leaders. Commands are not helped |
| a follower passes calls on, as for [a query](partial-cuts.md) | exists between stores | The leader would see a store's credential, so rights, allowances and revocation would need a second path |
| **a tunnel: a follower passes bytes on** | TLS runs from end to end, so nothing above the socket changes, and the follower is believed about nothing | A second hop, two handshakes, and a wait for each new connection |

**When.** A dead leader must cause no tunnels, or a failover would cost thousands of handshakes more. Followers stop naming a dead or paused leader after about a second, and
an overdue request asks them anyway. So a client asks for a tunnel only of a follower that still names the leader 1.5 s after it went out of reach. The direct try goes on beside it.
A client with a tunnel tries the direct way every 5 s, and closes the tunnel when that works and nothing waits on it.

**Leases.** A silent connection was given up only at a request's second loss, after 3.6 s. With half a second between heartbeats and a worker that stops its tasks at 4.7 s, that left
hardly any time. It is now given up after 2 s if followers name the leader and it answers no survey. A leader that is only slow to commit answers those, and keeps its connections.

**No TLS inside TLS.** Once the follower has agreed, both ends drop the outer session and use its socket. The follower encrypts nothing, and connections keep their one type.
Somebody on the path could take such a socket over, and would be a stranger at the leader's port.

**Measured,** once each, on one overloaded machine.

| | before | after |
| --- | --- | --- |
| a night of 300 tasks, with silent cuts or refused connections | not done in 120 s | done and verified |
| a running task, through the cut and its healing | | not run again |
| tunnels asked for when 2,000 busy workers first connect | | 2 |
| and when a leading store is killed, comes back, or is paused for 8 s | | 0 |
| `fs put` of 9 MiB, cut from no store, one, and two of three | | 1.2, 2.4 and 14.5 s |

**Why nothing found it.** The simulator and the trials cut a store from other stores, or a worker from all stores. The simulator's network still has no such cut, and no tunnels.

**Limits.** One store in between, which must follow the leader in some partition. Each new connection waits about 2 s again, so a short command is slow while the cut lasts.
A tunnel that takes more than about 2 s to open may be given up with its request, and begun again.

## How it works in format 12

A leader that only workers or clients are cut from goes on leading. When its followers still name it after 1.5 s, a client asks one of them for a
[*tunnel*](workers-cut-from-a-leader.md), and shakes hands with the leader through that. If it reaches no follower, it asks any store after 5 s. It returns to the direct way when the cut heals. The store between
logs a warning, and counts it in `tunnels`. `status` does not show it.
