# `fs get` to `/dev/stdout` lost output

**How it showed.** `get-to-dev-stdout-loses-output`: in a loop that was redirected to a file, one part of three arrived, and the
link itself was replaced.

**Cause.** The link was resolved, and its target replaced by a rename. Once it dangled, the link was.

**Fix.** Links are followed one at a time, and never replaced. One in `/proc` names an open file, which is written where it
stands: standard output and error through their own descriptors, and any other at its end.

**Test.** `local_files::a_fetched_file_keeps_its_targets_mode_and_replaces_no_link`.

**Cost.** None.
