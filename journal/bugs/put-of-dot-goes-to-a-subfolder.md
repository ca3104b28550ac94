# `put(".")` went to a subfolder of its target

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** If the target existed, the files went below it, into a folder named after the current one. So a second `put` left the first's files stale.

**Cause.** The source was made absolute before its last name was looked at.

**Fix.** A source that ends in `.` means the folder's contents, as for `cp`.

**Test.** `python/tests/test_files_together.py`: `a_put_of_the_current_folder_puts_what_it_holds`.
