# A mailbox's server that SIGTERM stopped lost its messages

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** The handler called `sys.exit(0)` in the middle of a step. All 100 messages were consumed, and none was counted.

**Cause.** [An earlier fix](fsspec-exit-0-drops-the-file.md) took `SystemExit(0)` for the end of a block.

**Fix.** A step commits only if its block raised nothing. An exit that drops one prints that, and its code becomes 120. We change the `SystemExit` and raise no other error, since a server's `except Exception` would catch that and go on.

**Test.** `python/tests/test_stopping.py`: `an_exit_commits_no_transaction_and_no_step`.

**Cost.** A program that left a step's block by `sys.exit(0)` must call `step.commit()` first.
