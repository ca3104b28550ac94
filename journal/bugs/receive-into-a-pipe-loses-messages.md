# `mail receive` consumed messages that were still in its pipe

**Who found it.** A model that tested the command line in a lab's plain use, and had not written it.

**How it showed.** `mail receive --limit 5` was piped into a loop that failed after the first message. All five were consumed, and the command exited with 0.

**Cause.** The step was committed once the bytes were in the pipe's buffer.

**Fix.** The command waits until `FIONREAD` says that the pipe is empty. If the reader leaves first, it exits with 141 and consumes nothing. A reader that buffers can still drop what it has taken, which no writer can see.

**Test.** `mailboxes::messages_are_consumed_only_once_they_have_left_the_pipe`.

**Cost.** Up to 5 ms a call. A parent that waits before it reads now waits for ever.
