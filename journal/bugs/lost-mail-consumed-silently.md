# A message without its body was consumed without a word

**How it showed.** `lost-mail-consumed-silently`: after an unsafe recovery, a step in Python consumed two messages, showed one, and said nothing. The command only warned.

**Cause.** [The fix for a wedged mailbox](forcing-wedges-mailbox.md) passed over such messages, and counted them in a field that only Rust could see, and that nobody had to look at.

**Fix.** A delivery that begins with lost messages is refused as `LostMail`, which says how many they are and who sent the first. Python raises `MessagesLost`. Nothing is consumed by that, so a receiver that crashes is told again.
The client remembers what it has reported, and its next delivery gives up just those messages. `mail receive` prints the loss, gives the messages up, and exits with 1. So no mailbox is wedged.
A body counts as lost only if the mailbox is unchanged after the look, since another receiver's step frees bodies too.

**Test.** `partitions_that_are_out_of_step_go_on_by_unsafe_recovery_and_a_lost_body_is_reported_and_holds_up_no_mailbox` in `restores.rs`, and `test_a_message_whose_body_is_lost_is_reported_and_holds_up_no_other` in Python's `test_mail.py`.

**Cost.** A receiver must catch one error for each run of lost messages, or somebody must run `mail receive`. `Delivery::lost` is gone from the Rust client.
