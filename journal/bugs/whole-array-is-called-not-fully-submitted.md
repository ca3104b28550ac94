# A whole array was called `NotFullySubmitted`

**Found by** a model that tested `e2210dd9`.

**How it showed.** While all slots were taken, every new array had that reason, by which the manual says to cancel it.

**Cause.** Its elements wait for a gate, which needs a slot. Any such wait counted as a missing gate.

**Fix.** The listing asks whether the gate exists, in the same snapshot.

**Test.** `slurm::arrays::a_whole_array_waits_for_resources`. It fails with the binary of `e2210dd9`.

**Cost.** One more query, when some element waits for its gate.
