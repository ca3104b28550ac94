# A task waited for a name, and no table said which

**How it showed.** `every_recipe_finds_what_is_stuck_while_a_partition_is_down` failed: its reader never had a lock request.

**Cause.** A walk chases a name that is lent exclusively, unless the holder's stream has stalled. Just after the holder's death it has not, so the walk waited in an outbox.

**Fix.** A walk does not chase a name that somebody has already asked for. It becomes a request for a loan, and takes its turn.

**Still open.** The first walk to reach such a name, within seconds of the holder's death, waits in the outbox. The task does need that partition, but only `streams` shows where it waits.
