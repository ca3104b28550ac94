"""What the cluster itself knows about the run. It must hold no other jobs."""

import json
from typing import Any

from common import TABLESTACK, run

SPANS = {
    "ready to leased": ("ready_at", "leased_at"),
    "leased to started": ("leased_at", "started_at"),
    "started to ended": ("started_at", "ended_at"),
    "ended to recorded": ("ended_at", "finished_at"),
}


def seconds(column: str) -> str:
    return f"extract(epoch from {column})"


def span(name: str, sampled: str) -> str:
    first, last = map(seconds, SPANS[name])
    return f"""select '{name}' as span, avg(ms) as mean, percentile_cont(0.5) within group (order by ms) as median,
percentile_cont(0.99) within group (order by ms) as p99 from (select 1000 * ({last} - {first}) as ms from tasks where {sampled}) as spans"""


def ask(access: str) -> dict[str, Any]:
    def sql(query: str) -> list[dict[str, Any]]:
        return json.loads(
            run(TABLESTACK, "--cluster", access, "--timeout=600", "sql", "--format=json", query)
        )

    last = f"count(*) as tasks, max({seconds('finished_at')}) as last"
    return {
        "jobs": sql(f"""select job, done, file_bytes, large_read_bytes, local_read_bytes,
{seconds("submitted_at")} as began, {seconds("finished_at")} as ended from jobs"""),
        "slots": sql("select sum(slots) as slots from workers where state = 'active'")[0]["slots"],
        "workers": sql(f"""select worker, {last}, sum({seconds("ended_at")} - {seconds("started_at")}) as held
from tasks group by worker"""),
        "partitions": sql(f"select partition_id, {last} from tasks group by partition_id"),
        "leaders": sql("select partition_id, leader, term from partitions"),
        "spans": [row for name in SPANS for row in sql(span(name, "partition_id in (3, 11)"))],
    }
