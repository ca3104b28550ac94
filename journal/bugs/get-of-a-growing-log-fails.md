# A slow copy of a growing log failed

**Found by** a model that tested `e2210dd9`.

**How it showed.** `fs get` into a slow reader said "deleted or replaced" of a log to which a mount only appended.

**Cause.** An append frees bytes of the version that it follows, and any other content counted as a replacement.

**Fix.** A reader that misses its bytes goes on in a version of the same run of appends, up to its own size. That covers `fs get`, also of trees and to URLs, and Python's `open`.

**Test.** `mount::ordering::a_slow_copy_outlasts_appends`. It fails with the binary of `e2210dd9`. It waits for a time, since nothing shows when the bytes are freed.
