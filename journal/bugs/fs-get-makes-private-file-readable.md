# `fs get` made a private file readable

**How it showed.** `fs-get-makes-private-file-readable`: a target of mode 600 had mode 644 afterwards.

**Cause.** The file that is renamed over the target was made with the default mode.

**Fix.** It begins private, and gets the target's owner, group, access list and mode before any byte is written. If the group
cannot be kept, the group gets no rights.

**Test.** `local_files::a_fetched_file_keeps_its_targets_mode_and_replaces_no_link`.

**Cost.** None.
