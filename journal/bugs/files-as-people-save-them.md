# A byte order mark became part of a sample's name

**How it showed.** `exec --each` on a list from a spreadsheet counted 0 for the first sample, under a name with an invisible character. A list with CR between its lines was one item.
A job file with a mark or a blank last line was invalid. A mark, a tab or a trailing space in the list `revoked` made a store skip that line, and let the credential in.

**Cause.** Each reader took bytes as they came.

**Fix.** [One decoder](../decoding-text.md) for every file that people write. A line of `revoked` that cannot be read is an error.

**Tests.** `jobfile/tests/saved.rs`, and `saved_files` in `cli`.
