# The first query after a reset of connections failed

**How it showed.** The short fault trial (seed 5) failed with "no answer across a dead link". Two queries had failed within 50 ms, a second after all connections had been reset.
Resetting a lone store's connections between two queries showed it at will.

**Cause.** Since [the fix for a wrong clock](one-wrong-clock-is-for-ever.md), a statement first asks its store for the time. It did so on a parked line, and before the part of a query that is begun again when a line has broken.

**Fix.** The question is asked once more, on a new line. An attack then found that a transaction's first query failed likewise, in opening its epoch. That is now begun again too.

**Test.** `cli`: `a_statement_is_answered_though_the_parked_lines_have_been_reset`.

**Cost.** By reading, a transaction whose own store is silent now fails after about 27 s and not 3, as a query outside one already did.
