# A leader's damage was copied to a follower

**How it showed.** `damage-copied-to-follower`: a lagging follower was sent a rotten block while the third store was paused. Neither was mended, `status` was content, and the file was lost with the third disk.

**Cause.** The leader sent an entry whose bytes it could not mend, and neither store noted what it lacked.

**Fix.** It had been mended already: [such an entry is not sent](../refill.md), and both stores try again until they have the bytes.

**Test.** `damage::a_follower_that_catches_up_is_not_sent_the_leaders_damage`, and `lost_bytes::a_store_that_was_replaced_keeps_the_last_good_copy_until_the_others_have_it` for a third store that does not answer.

**Cost.** The follower is sent a checkpoint.
