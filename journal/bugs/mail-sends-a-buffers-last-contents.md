# Messages from a reused `bytearray` all had its last contents

**How it showed.** `Step.send` of one `bytearray`, which was filled anew in between, sent the last contents each time. So did `send_all` of a generator that yields one.

**Cause.** The buffer itself was kept until the messages were sent.

**Fix.** Whatever is not `bytes` is copied when it is given.

**Test.** `python/tests/test_mail.py`: `a_buffer_that_is_used_again_sends_what_it_held_each_time`.

**Cost.** One more copy of such a body.
