# A program exited with 0, and its output stayed empty

**How it showed.** `program > out` ended during an outage of 40 s, or after another machine had moved its directory (`mount-moved-directory-drops-output`).

**Cause.** The mount took an error from `close` as heard, and threw the draft away. Saves went by path.

**Fix.** [The draft is kept, and follows its directory](../mount-order.md).

**Test.** `mount::saving`: `a_save_that_an_outage_refused…`, `nothing_that_a_script_does_next…` and `a_save_follows_its_directory…`.

**Cost.** A session's changes wait while one of its saves is put off.
