# Lowering the copies never ended beside a steady writer

**Found by** a model that tested `e2210dd9`.

**How it showed.** `replicas set 3 --large-files 2` failed with "nothing is moving" while a program kept its volume open.

**Cause.** An open volume with too many copies counted as unsettled, but was not retired.

**Fix.** From format 15 on it is retired, like one with too few.

**Test.** `volume_placement::an_open_volume_with_too_many_copies_is_retired`. It was not run without the fix: what it asserts is what the script showed to be false.
