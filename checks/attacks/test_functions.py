"""What the executor and its warm interpreters remember from one call to the next."""

import functools


def test_what_a_call_changes_no_later_call_sees(unstarted):
    def push(items, item):
        items.append(item)
        return len(items)

    with unstarted.start(workers=1).client().executor() as executor:
        assert [executor.submit(functools.partial(push, []), n).result() for n in range(6)] == [1] * 6
        notebook = {"__name__": "__main__"}
        exec("def show(): return str(max)", notebook)
        assert executor.submit(notebook["show"]).result() == str(max)
        notebook["max"] = 3
        assert executor.submit(notebook["show"]).result() == "3"
