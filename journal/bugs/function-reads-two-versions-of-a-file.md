# A function read two versions of one file

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A function read one version's footer and another's rows.

**Cause.** Each open looked the path up anew.

**Fix.** A look that disagrees with the attempt's first one has the task run again.

**Test.** `test_validation.py::test_an_attempt_sees_one_version_of_a_file`.

**Cost.** A function cannot watch a file change.
