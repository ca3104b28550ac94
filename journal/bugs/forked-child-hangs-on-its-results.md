# A forked child hung on its results

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A program forked while results of its own class arrived. The child connected again, and its first such future never resolved.

**Cause.** The parent's thread held the lock for making classes at the fork.

**Fix.** The child renews that lock and cloudpickle's, and forgets the classes that were half made. Taking the lock before the fork would make the fork wait for the user's code.

**Test.** `test_interruptions.py::test_a_child_that_is_forked_while_a_result_is_loaded_gets_its_own_results`. It fails with the package and the binary from before the fix.
