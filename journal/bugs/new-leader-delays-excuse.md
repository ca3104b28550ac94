# A change of leader puts off a dead store's excuse

**Still open**, as the known issue `new-leader-delays-excuse`.

**How it showed.** In seed 35002 of the histories, with five replicas. One store died, and two restarted 15 s later. One partition then served nothing until the first was back. Its leadership had been handed on 5 s after the death.
In the same seed, with three replicas, a partition whose leader had changed twice still waited for a store that had been dead for 18 s when the others stopped.

**Cause.** A leader asks for [the excuse](one-store-missing.md) once it has not heard a voter for 10 s. A new leader counts from its election.

**Why it is not mended.** No fix was built. The time could be counted from when the map began to call the store silent.
