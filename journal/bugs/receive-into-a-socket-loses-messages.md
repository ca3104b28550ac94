# `mail receive` consumed messages that were still in a socket

**Who found it.** A model that tested the first fix, and had not written it.

**How it showed.** With a socket pair as its output, as Node's `spawn` makes it, one message was read and five were consumed.

**Cause.** The command waited only for a pipe.

**Fix.** It waits for a socket's queue too, and then reads the socket's error, which tells whether the reader left with bytes unread. Over TCP it can know only that the other machine has them.

**Test.** `mailboxes::messages_are_consumed_only_once_they_have_left_a_socket`.
