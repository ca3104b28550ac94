# `send_all("hello")` sent five messages

**Who found it.** A model that tested the clients and had not written them.

**How it showed.** Each letter of the string became a message.

**Cause.** A string is an iterable of strings.

**Fix.** It is refused.

**Test.** `python/tests/test_mail.py`: `limits_and_timeouts`.
