# A recursive `UNION` lost rows with nulls

**How it showed.** A new generator found it in 3 of 10,000 queries. The plain form is
`with recursive r(a, b, c) as (select * from (values (1, null::int, 1), (1, 1, null), (2, 2, 2)) v union select * from r) select * from r`, which lacked `(2, 2, 2)`.

**Cause.** DataFusion takes a row for new if it gets a higher number than all before it. But it numbers a row last if its hash collides with another's, and a null adds nothing to a hash.
All new rows after that one in its batch were lost, and all that would have followed from them.

**Fix.** DataFusion runs a `UNION ALL`, and an operator of ours above each term drops the rows that it has seen.

**Test.** Three queries in `relational/everyday.sql`, of which at least the one above fails without it.

**Cost.** Each distinct row takes about 48 bytes beside its own, which are counted.
