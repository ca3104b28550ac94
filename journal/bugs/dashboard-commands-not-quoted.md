# A command for pasting ran a name's code

**How it showed.** `dashboard-commands-not-quoted`: for a file named `/a;echo ran;:`, the dashboard offered `tablestack fs get /a;echo ran;: -`.
The command line's advice, such as `tablestack job retry NAME`, had the same flaw.

**Cause.** Names were put into commands as they were.

**Fix.** Both quote every name that is not plain, spell out its control characters, and put `--` before names that look like flags.

**Test.** `a_command_that_is_pasted_into_a_shell_runs_no_code_of_a_name` in `web/dashboard.rs` takes the commands from a real browser, and has bash split them.
`advice_that_is_pasted_into_a_shell_runs_no_code_of_a_name` in `output.rs` does so for the advice.

**Cost.** None.
