# A full pipe doubled a query's rows

**How it showed.** `sql/full-pipe-doubles-rows.py`: into a pipe that does not block, 900 rows became 1,526 lines, with exit code 0.

**Cause.** The output's error was taken for a broken connection, and the query was sent again.

**Fix.** An error of the output is never retried. And standard output waits until a pipe has room, for every command.

**Test.** `crates/cli/tests/cluster/output.rs`: `a_full_pipe_that_does_not_block_gets_each_row_once`,
`an_output_that_fails_is_not_taken_for_a_broken_connection`.

**Cost.** None.
