# `x IN ((SELECT …), y)` was a syntax error

**How it showed.** So was `x IN ((SELECT …) + 1)`. With the subquery later in the list, both worked.

**Cause.** The parser takes what follows `IN (` for a query if it begins like one, and does not go back.

**Fix.** Before parsing, such a first value is put into a `coalesce` of it alone. It is left a query if its parentheses are followed by the closing one, or by a word that goes on with a query.

**Test.** Two queries in `needed.sql`, which fail without it, and two that keep their meaning.

**Cost.** None.
