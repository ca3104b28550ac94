# `echo >> log` wrote over a neighbour's saved line

**Found by** a model that tested the mount and had not written it.

**How it showed.** On a busy machine, about one line in 100 was lost while programs only appended.

**Cause.** Between a lookup and its `open`, a neighbour's append left Linux with another size than the draft's. The mount believed the offset.

**Fix.** As for [the emptied log](mount-garbles-an-emptied-log.md).

**Test.** `mount::appending::an_append_goes_to_the_end_whatever_size_linux_remembers`.
