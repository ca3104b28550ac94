# A transaction that waited by way of a healthy partition kept its other names locked

**How it showed.** It had no script. A rename had taken its source, and waited for its target, which the healthy home had lent to a partition that was down. Nobody could read the source.
Likewise, nobody could read a file that a task had replaced, while its commit waited for another name's home.

**Cause.** A transaction [let go of its names](waiting-task-keeps-names-locked.md) only if its own partition's stream was stalled, and only a name's home sees that of a holder. Intents were never let go, nor the names of a transaction that looks ahead.

**Fix.** The home says that the name is [held up](../../crates/os/files/src/sharing/held_up.rs), and the transaction lets go of all that it has, intents too. It is planned again in full before it takes effect.
A home that waits for an intent sends its holder a message, since only that shows whether it is down.

**Test.** In the kernel's `outages`: `a_transaction_that_waits_for_a_holder_that_is_down_lets_go_of_its_other_names`, `a_commit_that_waits_for_a_partition_that_is_down_lets_go_of_its_intents` and
`a_call_that_waits_for_the_intent_of_a_partition_that_is_down_expires`. The test of the recipes for what is stuck relied on this bug. It now has a writer and a task wait for the name that is itself held up.

**Cost.** A commit that has let go of its intents borrows those names afterwards. A contested intent can cost one more message. The format is that of [the abandoned command](abandoned-command-blocks-its-partition.md).
