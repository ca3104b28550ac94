# A function saves the state of `random`, draws, puts the state back and draws again, as when it compares two methods.
# The first draw follows an import. In the control, that module is imported beforehand.
import importlib
import random

import lab
import tablestack


def method():
    importlib.import_module("wave")
    return random.random()


def compare(imports_first):
    if imports_first:
        importlib.import_module("wave")
    random.random()
    state = random.getstate()
    first = method()
    random.setstate(state)
    return first, method()


def test(it):
    it.up()
    with tablestack.Client().executor() as executor:
        first, second = executor.submit(compare, lab.CONTROL).result()
    return first == second, f"one state gave {first:.6f} and then {second:.6f}"


lab.main(test)
