# A closed standard stream emptied a file, and dropped mail

**Who found it.** A model that tested the command line in a lab's plain use, and had not written it.

**How it showed.** `fs put --force - PATH <&-` saved an empty file, and `mail receive >&-` consumed a message. Both exited with 0.

**Cause.** Rust's runtime opens `/dev/null` both ways for a closed stream.

**Fix.** A constructor runs before the runtime, and fills the place with a file that is open for the other direction. The existing guards refuse that. Refusing every `/dev/null` that is open both ways was rejected, since Python's `DEVNULL` is one.

**Test.** `mailboxes::a_closed_stream_takes_no_message_and_empties_no_file`.

**Cost.** Four system calls at each start.
