# A `SET` outlived an error in its own message

**How it showed.** By hand: after `set statement_timeout = 100; select * from missing` the timeout was 100 ms. `SHOW` also printed `2s` as `2000ms`.

**Cause.** To PostgreSQL the statements of one message are one transaction. We undid settings only after a `BEGIN`.

**Fix.** An error or a `ROLLBACK` goes back to the settings at the end of the last exchange or transaction. A time is shown in its largest whole unit.

**Test.** `a_setting_is_undone_with_the_rest_of_its_message`. Two older tests now expect the units that PostgreSQL prints, and one sends its `SET` and its needless `ROLLBACK` as two messages, since PostgreSQL undoes the first if they are one.

**Cost.** A script that reads `SHOW statement_timeout` gets `1min` for `60000ms`.
