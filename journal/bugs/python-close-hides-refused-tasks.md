# Closing a job hid that its tasks were refused

**How it showed.** `clients/python-close-hides-refused-tasks.py`: a program attached to a job that had ended and submitted ten tasks in a `with`.
Nothing raised, and five never ran.

**Cause.** `close` swallowed the refusal whenever the job had ended. For an attached job, `wait`, `completed` and the client's end did not flush at
all, so a program that just ended could drop its last tasks.

**Fix.** All of them flush, and swallow a refusal only if the job was cancelled. A client sees to every job that was added to through it, also after
an error in another.
Python would exit with 0 after an exception at exit, so the client then has its last flush of standard error fail, which makes that 120.

**Test.** `python/tests/test_closing.py`.

**Cost.** None.
