# A function's refused open was not validated

**Who found it.** A model that tested the core and had not written it.

**How it showed.** Two functions each found a directory where they opened a file, and replaced the other's by a file. Both were done, which no serial order explains.

**Cause.** The worker remembered a look only if it succeeded or found nothing. And `ExpectNothing` passed if a file had since taken a parent's place.

**Fix.** The commit expects the node that caused the refusal: the directory or link that was opened, or the file on the way. `ExpectNothing` passes only if the answer is still "not found".

**Test.** `test_a_refusal_is_validated`.
