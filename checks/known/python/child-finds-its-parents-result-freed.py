# A spawned task takes its parent's large result, which the program has read and dropped. In the control, it keeps the future.
import time

import lab
import tablestack


def parent():
    task = tablestack.current_task()
    child = task.spawn(lambda value, _: len(value), tablestack.TaskId(task.id), task.spawn(time.sleep, 5))
    return child, bytes(300_000)


def test(it):
    it.up()
    with tablestack.Client().executor() as executor:
        future = executor.submit(parent)
        child, _ = future.result()
        if not lab.CONTROL:
            del future
        error = executor.future(child).exception()
    return error is None, f"the child raised {error!r}"


lab.main(test)
