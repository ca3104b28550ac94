# `select x isnull` gave `x`

**How it showed.** By hand: `select worker isnull from tasks` gave the workers, in a column named `isnull`. `trim(leading 'xax', 'x')` trimmed both ends, `interval(0) '1.5 s'` was not rounded, `u&"a"` was a bitwise AND, and `CONNECT BY` was dropped.

**Cause.** The parser serves many dialects. It reads these as something else, and its tree does not show it.

**Fix.** They are found among the tokens, and refused with `0A000`. So are two names that PostgreSQL would cut to one. Only ASCII letters of a name are folded, as there.

**Test.** Six queries in `clauses_that_would_have_another_meaning_are_refused`, and three in `needed.sql`.

**Cost.** `QUALIFY` and `GROUP BY ALL`, which PostgreSQL lacks, are no longer answered.
