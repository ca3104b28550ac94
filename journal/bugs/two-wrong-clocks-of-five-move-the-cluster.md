# Two wrong clocks of five moved the time

**Found by** a model that tested `e2210dd9`.

**How it showed.** Two other stores were dead, and tasks were dated 90 days ahead for good.

**Cause.** Dead stores were left out of the majority.

**Fix.** They count, so a majority of all members is needed. If too few live, all of them may set a clock that has only just started. [The decision](../safe-means-safe.md) has the options.

**Test.** `two_wrong_wall_clocks_of_five_move_nothing_however_many_stores_are_dead`. It was not run without the fix: what it asserts is what the script showed to be false. `dead_stores_are_not_waited_for_and_have_no_say_when_they_return` now hears all four living stores, since three are a minority of nine.

**Cost.** If most stores are dead and one living clock is behind, the time stays behind after a stop of all, until the dead stores are removed.
