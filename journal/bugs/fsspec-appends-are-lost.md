# Appends through fsspec undid each other

**How it showed.** `clients/fsspec-appends-are-lost.py`: of 100 confirmed appends by two clients, 52 to 77 remained, and `mode="create"` had two
winners.

**Cause.** An append copied the file and replaced it without a guard. `pipe_file`, `put_file` and `touch` looked first and wrote afterwards.

**Fix.** An append keeps its bytes until `close`, and links the new file with `Expect` on the version that it copied. If it loses, it begins again,
until the client's timeout, and then raises `EBUSY`. To create is to write without `replace`.

**Test.** `python/tests/test_files_together.py`: `an_append_goes_after_one_that_has_overtaken_it`, `appends_side_by_side`,
`to_create_replaces_nothing`.

**Cost.** Appended bytes over 5 MiB wait in a temporary file.
