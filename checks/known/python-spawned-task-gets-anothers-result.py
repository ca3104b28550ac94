"""A task that is spawned without an id must run, whatever ids the user has given to other tasks. Ids such as
`cube/0` are python.md's own example. CONTROL=1 names them `cube-0`."""

import tablestack
from common import CONTROL, conclude


def plan():
    task = tablestack.current_task()
    return task.spawn(sum, [task.spawn(len, word) for word in ["a", "bb", "ccc"]])


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster, cluster.executor() as executor:
        for n in range(3):
            executor.options(id=f"cube{'-' if CONTROL else '/'}{n}").submit(pow, n + 10, 3).result(60)
        try:
            letters = executor.future(executor.options(id="cube").submit(plan).result(60)).result(60)
        except (ValueError, tablestack.Error) as error:
            return False, f"it was refused: {error!r}"
        return letters != 6, f"the spawned tasks counted {letters} letters in 'a', 'bb' and 'ccc'"


if __name__ == "__main__":
    conclude(*main())
