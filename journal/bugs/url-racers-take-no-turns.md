# Functions that raced for a URL took no turns

**Who found it.** A model that tested the core and had not written it.

**How it showed.** A function of 1 s that read and replaced a counter by its URL was not done after 25 s, while short ones did the same.

**Cause.** Only the loser of a declared read joined a path's queue, and only declared readers obeyed its guard.

**Fix.** A file that a function has opened counts in both places as a declared one does.

**Test.** `test_functions_that_race_for_a_url_take_turns`.

**Cost.** It needs format 13.
