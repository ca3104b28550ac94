"""DBOS Transact on one PostgreSQL (fsync on, no replica): a queued async workflow per task.

The workflow has no step, which is the cheapest form. Tasks are enqueued by DBOS's SQL function,
many to a transaction, which is cheaper than its Python client.
"""

import glob
import multiprocessing
import shutil
import signal

import common
import harness
import psycopg
from dbos import DBOS, DBOSClient

PORT = 24020
URL = f"postgresql://postgres@{harness.HOST}:{PORT}/postgres"
PG_BIN = max(glob.glob("/usr/lib/postgresql/*/bin"))
ENQUEUE = """
SELECT dbos.enqueue_workflow('task', 'tasks', ARRAY[to_json(i), to_json(s)], workflow_id => %s || i)
FROM unnest(%s::int[], %s::float8[]) AS t(i, s)"""
UNFINISHED = "SELECT 1 FROM dbos.workflow_status WHERE status IN ('ENQUEUED', 'PENDING') LIMIT 1"


def work(number, slots, ready):
    @DBOS.workflow(name="task")
    async def task(index, seconds):
        return (await harness.async_task(index, seconds)).hex()

    config = {"name": "peers", "system_database_url": URL, "log_level": "ERROR"}
    DBOS(config={**config, "executor_id": f"worker-{number}", "application_version": "1"})
    DBOS.launch()
    DBOS.register_queue("tasks", worker_concurrency=slots, polling_interval_sec=0.05)
    ready.release()
    signal.pause()


def start_workers(args):
    context = multiprocessing.get_context("spawn")
    ready = context.Semaphore(0)
    for number in range(args.workers):
        context.Process(target=work, args=(number, args.slots // args.workers, ready)).start()
        if number == 0:  # The first one creates the schema.
            assert ready.acquire(timeout=60)
    for _ in range(args.workers - 1):
        assert ready.acquire(timeout=60)


def start_postgres(folder):
    options = {"user": "postgres", "cwd": folder}
    shutil.chown(folder, "postgres")
    harness.spawn(f"{PG_BIN}/initdb", "-D", folder, "--no-sync", "-A", "trust", **options).wait()
    server = harness.spawn(
        f"{PG_BIN}/postgres", "-D", folder, "-h", harness.HOST, "-p", PORT, "-k", "", "-N", 400,
        "-B", "1GB", "--max_wal_size=8GB", "--jit=off",
        **options,
    )  # fmt: skip
    probe = (f"{PG_BIN}/pg_isready", "-h", harness.HOST, "-p", PORT)
    harness.wait_until(lambda: harness.spawn(*probe).wait() == 0)
    return server


def submit(prefix, seconds):
    with psycopg.connect(URL, autocommit=True) as db:
        for first in range(0, len(seconds), 200):
            part = seconds[first : first + 200]
            db.execute(ENQUEUE, (prefix, list(range(first, first + len(part))), part))


def collect(client, prefix):
    with psycopg.connect(URL, autocommit=True) as db:
        harness.wait_until(lambda: not db.execute(UNFINISHED).fetchone(), pause=0.1)
    rows = client.list_workflows(workflow_id_prefix=prefix, load_input=False)
    return [bytes.fromhex(row.output) for row in rows]


def main():
    parser = harness.task_parser(__doc__, slots=2800)
    parser.add_argument("--workers", type=int, default=7)
    args = parser.parse_args()
    with harness.sandbox() as folder:
        server = start_postgres(folder)
        start_workers(args)
        client = DBOSClient(system_database_url=URL)
        seconds = [harness.duration(i) for i in range(args.tasks)]

        def run(prefix, seconds):
            submit(prefix, seconds)
            return collect(client, prefix)

        run("warm-", seconds[:1000])
        with psycopg.connect(URL, autocommit=True) as db:
            db.execute("ANALYZE")
        results, figures = harness.measure(lambda: run("timed-", seconds), args.tasks)
        harness.check(results, args.tasks)
        server.send_signal(signal.SIGQUIT)  # Lets it free its shared memory.
        server.wait(10)
    common.report(figures)


if __name__ == "__main__":
    main()
