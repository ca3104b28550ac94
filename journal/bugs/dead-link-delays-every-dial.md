# A query across a dead link waited for the direct way again and again

**How it showed.** In the trials that showed [the holds that take turns](holds-on-unsure-saves-take-turns.md). Once that was mended, 6 of 384 queries still got no answer in the 5 s that a trial allows, and two of five trials failed.

**Cause.** A detour is not kept, so that the direct way is used again as soon as it works. Each request to the far store thus dialed anew, and gave the direct way 200 ms first. A query may make dozens of them in a row.

**Fix.** To a store that was last reached by a detour, both ways are tried at once. When the direct one wins, it has its head start again.

**Test.** `only_the_first_dial_across_a_dead_link_waits_for_the_direct_way` in `crates/db/sql`. The same five trials then passed.

**Cost.** After a link has healed, each SQL process may begin one detour in vain.
Finding out that the old connections are dead takes seconds, as before. So 2 of 424 queries, which began as a cut did or outlasted it, still took over 5 s. The trials do not judge those.
