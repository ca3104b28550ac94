# A rolling upgrade failed Python jobs

**Found by** a model that extended the test of upgrades to holders, mounts and Python programs of `ddf19c2d`.

**How it showed.** With one old worker and one new, a function that took a future's array failed with `UnpicklingError: invalid load key, '\x00'`. The test failed in its first run.

**Cause.** Format 14 keeps a result's large arrays beside its pickle, and pickles code through a function of the new package. A new worker wrote that form at once, while old workers and programs still read results.
Upgrading the readers first is no way out, since an old worker cannot load a new program's calls.

**Fix.** The worker sends the cluster's format with each task. Until it is 14, a result is one plain pickle. An exception always is.

**What stays.** A function that is spawned on a new worker is a call in the new form, and fails with `ValueError` on an old worker: 34 of 90 did. To write the old form would bring back the old pickler, so the changelog says to let such jobs end first.

**Also tried once,** with a script that was not kept: all nodes and a mount went forward under load and back again before `upgrade`. A backup that the new binary took in format 13 was restored by both releases.
