# An old Ctrl-C cancelled a program's jobs at its exit

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** At Python's prompt a user pressed Ctrl-C once. Later he submitted and flushed tasks, and left by `exit()`. The tasks were cancelled and their job removed, with exit code 0.

**Cause.** `sys.last_value` was taken for the reason of the exit, but a prompt, a console or a debugger keeps it from any earlier command. A child that was forked inside `except KeyboardInterrupt` inherited that exception likewise.

**Fix.** `exits.fatal_error` accepts only an exception that has left the program's outermost frame, outside a prompt, or one that the process is handling and has not inherited.

**Test.** `test_interruptions.py`: `test_only_the_ctrl_c_that_ends_a_program_cancels_its_tasks` and `test_a_child_does_not_inherit_its_parents_ctrl_c`. Both fail with the package from before the fix.
