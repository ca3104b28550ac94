# Among many zones, a part of the holders got no stripes

**Found by** a model that ran the recorded check. [Ranks](../ranks.md) had caused it.

**How it showed.** 100 holders had a zone each, and a machine without a holder put 120 files. 31 to 40 holders got no part of any, against 9 with `e2210dd9`. No data was at risk.

**Cause.** All holders of one rank stand within 2^32 of each other. So a random point fell before the first of them, and a search skips at most 63.

**Fix.** A search moves its point in among the holders of the next rank. That also holds for repairs. The point of a writer's own holder lies there already.

**Test.** `a_writer_without_a_holder_reaches_each_of_many_zones`.

**Cost.** One more look at the ring for each search.
