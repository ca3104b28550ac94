# A large write gave up after half its timeout

**Who found it.** A model that tested a recorded history.

**How it showed.** Two writes of one client overlapped in an outage. One run ended with:

    with a timeout of 30 s and 21 s of outage, the second write gave Unavailable after 17.0 s

**Cause.** Writes share one call of `OpenVolume`, and passed on its error once half of their own timeout had gone.

**Fix.** A write asks again until its own timeout has passed, and then reports the last error.

**Test.** `a_write_waits_for_its_whole_timeout_though_an_earlier_one_gives_up` in `crates/db/driver`.

**Cost, and what is left.** None is known.
