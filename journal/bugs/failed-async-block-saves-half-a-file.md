# An `async with` block that raised saved half a file

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** A file in an `AsyncExitStack`, or closed by an async context manager, replaced the old one though the block had raised.

**Cause.** A `close` looked up the stack for the instruction that calls `__exit__` after an error. For `async with`, that only makes the coroutine, and has ended when the file is closed.

**Fix.** An `__aexit__` on the stack that was given an error counts too.

**Test.** `python/tests/test_stopping.py`: `an_async_block_saves_its_file_unless_it_raises`.
