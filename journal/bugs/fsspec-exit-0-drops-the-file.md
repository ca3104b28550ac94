# `sys.exit(0)` inside `with` saved no file

**How it showed.** The program exited with 0, with no file and no message. So did one whose generator `zip` had used up.

**Cause.** Every exception counted as a failure of the block.

**Fix.** `sys.exit(0)` and `GeneratorExit` save a file. A transaction and a mailbox's step commit only on the first, since a closed generator may have been halfway.

**Test.** `python/tests/test_exits.py`: `a_program_that_ends_well_saves_what_it_wrote`.

**Later.** That committed half a step at SIGTERM. See [a stopped receiver](stopped-receiver-loses-its-messages.md).
