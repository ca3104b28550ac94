# An exception lost its class or doubled its words

**How it showed.** One whose constructor took two arguments arrived as `TaskFailed`.

**Cause.** pickle calls the class with `args`, which held the finished message.

**Fix.** Such an exception is rebuilt through its built-in base, and given its fields. `tblib` does the like, but through `copyreg`, which would change pickling for the user's whole program.

**Test.** `python/tests/test_exits.py`: `an_exception_keeps_its_class_words_and_fields`.
