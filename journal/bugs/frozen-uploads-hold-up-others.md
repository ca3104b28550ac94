# Uploads that froze held up the others of their credential

**How it showed.** `frozen-uploads-hold-up-others`: 272 connections with the workers' credential each began a frame of a block's size, and sent no more. The other workers' writes waited for 30 s.

**Cause.** They held all of the credential's allowance. [Huge frames](stalled-frames-starve-their-credential.md) are given up when they stand still for 2 s, but that would not do for blocks: of 272 sockets that shared a link of 200 Mbit/s, over half the frames stood still for longer.

**Fix.** On a congested link some frame always moves. So [blocks are given up](../../crates/db/net/src/standstill.rs) when the allowance is used up and *none* of the credential's large frames has moved for 2 s.

**Test.** `smaller_frames_make_way_too_when_all_stand_still` in `roles/abuse.rs`, and `blocks_make_way_only_once_all_have_stood_still_and_then_all_do`.

**Cost.** If the network stands still for 2 s while the allowance is used up, those frames are sent again on new connections.

**Limits.** Frozen frames that leave some room are not given up before their 30 s, and the others take turns in that room. If a sender on a thin link has it, they wait for that.
