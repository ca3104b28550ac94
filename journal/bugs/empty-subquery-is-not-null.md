# A subquery without a row was "not null"

**How it showed.** `select (select coalesce(min(job), 'z'::text) from leases having count(*) = 1) is null` gave false, where PostgreSQL gives true. The generated queries had met only
its other symptom, an error about a column that "is declared as non-nullable".

**Cause.** DataFusion takes a subquery for never null if its column is. We padded those whose column could not be null, but this one only turns out so later, when `coalesce` has been simplified.

**Fix.** Every scalar subquery is padded.

**Test.** Three queries in `relational/everyday.sql`.

**Cost.** One more small operator for each subquery.
