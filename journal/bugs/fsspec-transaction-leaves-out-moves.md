# A failed transaction did not undo its moves and removals

**Who found it.** A model that read the code and the manual, and had not written them.

**How it showed.** `rm` or `mv` inside `with files.transaction` took effect at once, so a block that raised left the old file gone and the new one unwritten.

**Cause.** Only writes were put off.

**Fix.** A transaction refuses them. To include them, every lookup in the block would have to see names that do not exist yet, and `rmdir` has no step that a transaction could carry.

**Test.** `python/tests/test_files_together.py`: `a_transaction_refuses_what_it_could_not_undo`.

**Cost.** Such calls must move out of the block.
