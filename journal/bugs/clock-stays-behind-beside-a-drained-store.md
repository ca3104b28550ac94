# The clock stayed behind beside a drained store

**Found by** a model that tested `e2210dd9`.

**How it showed.** Of two stores one was drained and switched off. After the other had been stopped, files were dated too early for good.

**Cause.** Two wall clocks were demanded while the map had two members.

**Fix.** A drained store that is not up is left out of the majority.

**Test.** `a_store_that_is_drained_and_switched_off_is_not_waited_for`. It was not run without the fix: what it asserts is what the script showed to be false.
