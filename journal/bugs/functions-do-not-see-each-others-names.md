# Functions did not see each other's names

**Who found it.** A model that tested the system, and had not written it. Its script is lost, so the case was rebuilt from its name.

**How it showed.** Functions that each list a directory and add a name to it can all be done, though none has seen another's name. No serial order gives that.

**Cause.** No commit validated a listing. The first fix listed the directory again in the worker, which leaves the time between that and the commit.

**Fix.** A function lists a directory under a watch on its names, and its commit expects that watch. Any plan that adds, removes or replaces a name there ends it.
The watch of input folders would not do: it ends at a write anywhere in the tree, so a function that lists `/data` would lose to every writer of `/data/out`. Nor does it see removals, so it needs a step for each name.

**Test.** `test_validation.py::test_functions_see_each_others_names` and `watches::a_watch_on_names_ends_at_each_change_to_those_names_and_at_no_other`. `shuffled_copies` checks the watch after each entry, with messages in any order.

**Cost.** A listing is a write, if the directory has no watch yet. No path through a watched directory is cached. Functions that list the directory into which they all write are done one at a time. It needs format 13. The root has no row for a watch, so it is only listed again.
