# The SQL prompt swallowed all lines after a bad token

**Found by** a model that tested the fixes of the SQL prompt, and had not written them. It came with those fixes.

**How it showed.** After `select E'\xff';`, the prompt took every later line for a part of that statement.

**Cause.** Every error of the tokenizer was taken for an unfinished statement.

**Fix.** Only a string, name or comment that is still open makes the prompt wait. The tokenizer reports a bad escape as an
open string, so then it is asked again with harmless escapes. Its errors have no kinds, so their words are compared.

**Test.** `sql::prompt::a_statement_with_a_bad_token_fails_alone`. Its first statement is that of the script that showed the bug.
