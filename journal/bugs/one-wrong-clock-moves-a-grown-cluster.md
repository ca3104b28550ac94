# One wrong clock moved a grown cluster's time by a year

**Found by** a model that tested `e2210dd9`.

**How it showed.** The first store started on an empty folder with a wrong clock.

**Cause.** In the bootstrap map it was the sole store, and believed itself.

**Fix.** A store with an empty folder follows no wall clock until it has a later map.

**Test.** `a_sole_store_of_the_bootstrap_map_believes_its_wall_clock_only_once_its_cluster_has_begun`. It was not run without the fix: what it asserts is what the script showed to be false.
