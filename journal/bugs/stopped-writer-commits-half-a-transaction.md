# A signal put half a file, or half a transaction, in a good one's place

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** A SIGTERM handler's `sys.exit(0)` inside `with files.transaction` committed a third of the first file, and not the second. The fixer's tests showed the same for a plain `with`, for `finally: file.close()` and for a file that is never closed, the last two also at Ctrl-C.

**Cause.** `SystemExit(0)` counted as the end of a block, and nothing knew that a signal had come.

**Fix.** A transaction commits only if its block raised nothing. A plain file must still be saved at a deliberate `sys.exit(0)`, so we need to know of the signal.
Looking for a handler's frame in the traceback would miss a handler that sets a flag, and a file that is saved after the exception is gone. So [every handler is wrapped](../../python/package/tablestack/signals.py), and notes that it has run or raised.

- After SIGTERM or SIGINT, an exit inside a file's block saves nothing, and its code is not 0.
- If a handler has raised while a file was open, neither a finalizer nor a `close` during that exception replaces an old file. An append, or a file with a new name, is still saved, since it destroys nothing.

**Test.** `python/tests/test_stopping.py`: `a_signal_puts_no_half_of_a_file_in_the_place_of_a_good_one`, `an_exit_for_which_a_handler_has_asked_saves_no_half_of_a_file`, `a_signal_takes_nothing_that_is_whole`, `an_exit_commits_no_transaction_and_no_step`.

**Cost.** `except KeyboardInterrupt: file.close()` raises if it would replace a file, since it cannot be told from `finally`. `with file: pass` saves there. Handlers that were set before the package was imported are taken in only once the main thread imports it or opens a file for writing.
