# `trim(both from x)` was a syntax error

**How it showed.** So did `trim(leading from x)` and `trim(from x)`. PostgreSQL writes `trim` in that way itself.

**Cause.** The parser expects the letters before `FROM`.

**Fix.** Where none are named, that word is dropped before parsing.

**Test.** A query in `relational/everyday.sql`, which fails without it.

**Cost.** None.
