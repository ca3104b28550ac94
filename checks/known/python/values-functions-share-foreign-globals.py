# Two attrs classes have a field of one name and different converters. A task's value holds both, and goes to a second
# task. And a value holds two functions made by exec, each with its own globals. The control sends the values apart.
import attrs
import lab
import tablestack


@attrs.define
class Count:
    size: float = attrs.field(converter=int)


@attrs.define
class Share:
    size: float = attrs.field(converter=float)


class Box:
    pass


def make():
    return Count(1), Share(1.5)


def use(pair):
    return [attrs.evolve(it, size=2.5).size for it in pair]


def formulas():
    spaces = [{"k": k} for k in (2, 3)]
    for space in spaces:
        exec("def f(x): return k * x", space)
    return None if lab.CONTROL else Box(), [space["f"] for space in spaces]


def test(it):
    it.up()
    with tablestack.Client().executor() as executor:
        sizes = executor.submit(use, make() if lab.CONTROL else executor.submit(make)).result()
        values = [f(1) for f in executor.submit(formulas).result()[1]]
    return (sizes, values) == (
        [2, 2.5],
        [2, 3],
    ), f"attrs gave {sizes} for [2, 2.5], and exec's functions {values} for [2, 3]"


lab.main(test)
