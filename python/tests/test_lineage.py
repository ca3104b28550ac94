"""Which futures the lineage follows."""

import tablestack


def test_lineage_follows_none_and_no_mere_wait_among_many(cluster, name):
    def write(path, *_):
        tablestack.current_task().write(f"/{name}/{path}", b"x")

    cluster.files.pipe(f"/{name}/in", b"x")
    with cluster.executor() as executor:
        check = executor.options(reads=[f"/{name}/in"]).submit(lambda: None)
        others = [executor.submit(int) for _ in range(70)]
        futures = [
            executor.submit(write, "verdict", check),
            executor.submit(write, "wide", *others, check),
            executor.options(after=[check, *others]).submit(write, "later"),
            executor.options(after=[check]).submit(write, "unrelated", *others),
        ]
        for future in futures:
            future.result()
    tainted = f"select f.path from descendants join files f using (version) where origin = '/{name}/in'"
    found = set(cluster.query(f"{tainted} and access = 'wrote'")["path"].to_pylist())
    assert found == {f"/{name}/verdict", f"/{name}/wide"}
