# Sort keys that became the same failed in `string_agg` and `DISTINCT ON`

**How it showed.** `string_agg(id, ',' order by coalesce(null, slots), slots, id)` failed inside the engine, and so did `DISTINCT ON` with such an order.

**Cause.** [Repeated keys were dropped](order-repeats-a-key.md) only while the query was typed, before its constants were worked out.

**Fix.** They are dropped from each aggregate's order again after that, when `DISTINCT ON` has become an aggregate too.

**Test.** Three queries in `relational/everyday.sql`, which fail without it.

**Cost.** None.
