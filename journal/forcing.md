# Forcing a partition back

> Overturned by [the repair](repair.md): the cluster now stays closed until its names and references are whole.

**Problem.** A partition that goes on without its majority has lost its last entries, and the others have acted on
them. Its streams would reuse numbers, so that new parcels were dropped as repeats. It would wait for ever for parcels
that their senders have trimmed. It would hand out inodes again, hold names that it had returned, and recall names
from partitions that no longer have them.

**Options.** This choice rests on reasoning, and on the simulator's `--forcing`.

1. *Roll every partition back to one cut.* Consistent, but it needs old checkpoints kept in step everywhere, and it
   throws away saved data on partitions that lost nothing.
2. *Force, and leave the rest.* Hangs, and results that are silently wrong.
3. *Force, and end whatever was in flight across partitions.*

**Choice.** 3. Streams and inodes leap to unused numbers, loans are given back on both sides and written off, and
running jobs are cancelled: lost news that a prerequisite is done would hang one, and repeated news would start a task too early. Jobs are
cancelled even if nothing was lost, because nobody can know that.

The map partition is usually among the lost, so the command computes the new map itself and hands it to the stores, with
a version far above any that the lost ones can have made. The survivors then [all rejoin](bugs/forcing-passes-over-the-best-log.md), as if they had restarted, which picks
the best log among them.
