# A worker's first stay did not name its machine

**Found by** a model that measured locality. With the same job and build, the share of local reads ranged from 0.43 to 1.0 between runs, also where every machine had a whole copy.

**How it showed.** `sys.sessions` had `machine` 0 for the workers that had been started first. No task was placed at its inputs there until the worker had moved to another partition. Results were right.

**Cause.** The machine's name is a field of format 14. A worker that joins while a new cluster still names an earlier format, or before `tablestack upgrade`, opens its stay without it.

**Fix.** Such a worker begins a new stay at the same partition when its assignments first name format 14 or later. Its tasks go on.

**Test.** `a_stay_that_could_not_name_its_machine_is_followed_by_one_that_does`.
