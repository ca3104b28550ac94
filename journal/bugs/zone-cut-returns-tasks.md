# With three or four zones, a writer tries a cut zone's holders one by one

**Found by** a model, from [a bad night](../where-the-time-goes.md#the-bad-night) in which a cut cost 15 s and 4,928 tasks of live workers. That was fixed for stripes only.

**How it showed.** [On a thousand nodes in three zones](../runs/bad-and-sick-nights.md#one-zone-of-three), the cut stopped all work for 9 s, and 1,346 tasks of live workers ran again. With the fix it cost 1 s, and none did.

**Cause.** Copies prefer a zone each. So a writer that shunned one holder of the cut zone got another there, and waited longer each time, until the owners knew those holders to be silent.

**Fix.** In format 15, copies leave out the zone of a writer's last two failures, as stripes do, if they still lie in two zones and on as many hosts. With only two zones, the writer still waits.

**Test.** `copies_leave_out_such_a_zone_too_unless_only_one_other_is_left` in `crates/os/kernel/tests/scenarios/volume_stripes.rs`.
