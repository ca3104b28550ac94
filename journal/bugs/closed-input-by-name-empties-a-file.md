# A closed standard input emptied a file, if it was named

**Who found it.** A model that tested the first fix, and had not written it.

**How it showed.** `fs put --force /dev/stdin PATH <&-` exited with 0.

**Cause.** `/dev/null` stood in for the closed stream, and the name opened it anew for reading.

**Fix.** A socket that is not connected stands in.

**Test.** `mailboxes::a_closed_stream_takes_no_message_and_empties_no_file`.
