# The SQL prompt ran a call that was inside a comment

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** A pasted `/* … */` with two statements in it ran the second, which cancelled a job.

**Cause.** The prompt had its own idea of where a statement ends, which knew only `'` and `--`.

**Fix.** It asks the tokenizer that the store uses.

**Test.** `sql::prompt::a_semicolon_in_a_comment_a_name_or_a_string_ends_no_statement`.
