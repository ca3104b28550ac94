# A function could have another job's output deleted as its own temporary

**Who found it.** A model that tested the system, and had not written it.

**How it showed.** A function moved a program's output to a path that it had declared temporary, and the file was deleted.

**Cause.** Any sealed node passed for the task's own output.

**Fix.** The seal must be from the task's own job, or from a later one, whose output the sweep spares.

**Test.** `test_temporary.py::test_a_function_cannot_pass_off_another_jobs_output_as_its_temporary`.

**Cost.** It needs format 13.
