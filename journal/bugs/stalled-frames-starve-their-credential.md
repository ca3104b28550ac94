# Frames that stood still cost other workers their leases

**How it showed.** It had no script. Four frames of 68 MiB were begun at each store with the workers' credential, and not finished. A job of one second then took 80, and live workers were lost 13 times.

**Cause.** A frame over 64 KiB waits for room in its credential's allowance, and all else on its connection waits behind it. A frame that stood still kept its room for 30 s.

**Fix.** While the allowance is used up, a frame over 4 MiB of which nothing has come for 2 s ends its connection.

**Test.** `frames_that_stand_still_make_way_for_others_of_their_credential` in `roles/abuse.rs`.

**Cost.** With the allowance used up, a client that pauses for 2 s in the middle of such a frame, or sends under 8 KiB a second, must connect and send it again.

**Limits.** Smaller frames have [a rule of their own](frozen-uploads-hold-up-others.md).
A holder of the file who trickles bytes on purpose still holds up the others who have that file. Nothing tells it from a slow link. The remedy is to revoke it.
