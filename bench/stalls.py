"""The times in which a partition had work, and recorded no result."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

# Each row of `tasks` is work for its partition from its `ready_at` on.
FINISHES = """select partition_id, count(*) as done, min(ms) as first, max(ms) as last, min(ready) as ready
from (select partition_id, floor(extract(epoch from finished_at) * 1000)::bigint - {origin} as ms,
      floor(extract(epoch from ready_at) * 1000)::bigint - {origin} as ready
      from {tasks} where state = 'done')
group by partition_id, floor(ms / 50.0)"""


def each(rows: list[dict[str, Any]], start_ms: float, end_ms: float) -> Iterator[tuple[float, float, int]]:
    """The length, the start and the partition of each stall that overlaps this span, from the rows of `FINISHES`.

    A paced job leaves some partitions idle for many seconds, and that is no stall.
    """
    by_partition = defaultdict(list)
    for row in sorted(rows, key=lambda row: row["first"], reverse=True):
        by_partition[row["partition_id"]].append(row)
    for partition, own in by_partition.items():
        has_work_since = math.inf
        for row, result_before in zip(own, [row["last"] for row in own[1:]] + [-math.inf]):
            has_work_since = min(has_work_since, row["ready"])
            since, until = max(result_before, has_work_since), row["first"]
            if until > start_ms and since < end_ms:
                yield (until - since) / 1000, since / 1000, partition


def longest_stall(rows: list[dict[str, Any]], start_ms: float, end_ms: float) -> float:
    return max((length for length, _, _ in each(rows, start_ms, end_ms)), default=0)
