# A function lacked its task's variables

**Found by** a model that tested the Python package.

**How it showed.** A tool that a function ran found no `TABLESTACK_TASK` or `TABLESTACK_ATTEMPT`, though the manual says that a function starts like a program.

**Cause.** An interpreter serves many tasks, and got only the variables that they share.

**Fix.** It sets the two before each call.

**Test.** `test_a_functions_tool_finds_the_task_and_the_attempt_as_a_program_does`.
