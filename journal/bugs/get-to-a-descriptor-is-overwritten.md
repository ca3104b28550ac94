# What `fs get` wrote to `/dev/fd/3` was overwritten

**How it showed.** In `{ echo a >&3; tablestack fs get /f /dev/fd/3; echo b >&3; } 3>out`, the `b` replaced the first bytes of the copy. All three exited with 0.

**Cause.** Only descriptors 1 and 2 were [written as they are](get-to-dev-stdout-loses-output.md). Any other was opened anew, which does not move the caller's offset.

**Fix.** Any descriptor of a regular file is duplicated.

**Test.** `a_get_to_any_descriptor_moves_its_callers_offset` in `local_files.rs`.

**Cost.** That takes `pidfd_getfd`. Where a sandbox forbids it, the command fails, and `fs get /f - >&3` works.
