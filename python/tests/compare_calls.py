"""Generated calls must give what they give in a process pool. Arguments: the first seed, and how many.

It is a program, since only the functions and classes of a program's own script travel by value.
"""

import concurrent.futures
import functools
import multiprocessing
import random
import sys

import numpy

import tablestack

SCALE = 0


class Rejected(OSError):
    def __init__(self, weight):
        super().__init__(weight)
        self.errno = weight % 100


class Node:
    def __init__(self, weight):
        self.weight, self.parts = weight, []

    def scaled(self):
        return self.weight * SCALE

    def visit(self, *args, **kwargs):
        return work(self, *args, **kwargs)

    __call__ = visit


def describe(item, met):
    """Shows which objects are one, and changes each, so that a later call would notice a shared copy."""
    if isinstance(item, int):
        return item
    if id(item) in met:
        return "again", met[id(item)]
    met[id(item)] = len(met)
    if isinstance(item, Node):
        item.weight += 1
        return item.scaled(), describe(item.parts, met)
    if isinstance(item, numpy.ndarray):
        item += 1
        return int(item.sum())
    if isinstance(item, (list, dict)):
        return [describe(part, met) for part in (item.values() if isinstance(item, dict) else item)]
    return item.random()


def work(*args, scale, fails, **kwargs):
    global SCALE
    SCALE = scale
    seen = describe([*args, *kwargs.values()], {})
    if fails:
        raise Rejected(len(repr(seen)))
    return seen


def generate(dice):
    """Calls that draw on one stock of objects, which refer to each other."""
    nodes = [Node(dice.randrange(100)) for _ in range(4)]
    stock = [*nodes, 7, numpy.arange(dice.choice([3, 3000, 30_000])), [], {}]
    for node in nodes:
        node.parts += dice.sample(stock, dice.randrange(3))
    stock[-2] += dice.sample(stock, 2)
    stock[-1]["key"] = dice.choice(stock)
    # A generator in a method's own object gets a stream for each call, as the manual says. So these are only passed.
    stock += [random.Random(dice.random()), numpy.random.default_rng(dice.randrange(9))]
    for _ in range(6):
        node, some = dice.choice(nodes), dice.sample(stock, dice.randrange(4))
        function = dice.choice([work, node, node.visit, functools.partial(work, *dice.sample(stock, 2))])
        named = {"scale": dice.randrange(9), "fails": dice.random() < 0.2}
        yield function, some, named | dict(zip("ab", dice.sample(stock, dice.randrange(3))))


def outcome(future):
    error = future.exception()
    return (type(error), error.args, getattr(error, "errno", None)) if error else future.result()


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with pool, tablestack.Client().executor() as executor:
        for seed in range(first, first + count):
            calls = list(generate(random.Random(seed)))
            futures = [
                [it.submit(fn, *args, **named) for fn, args, named in calls] for it in (pool, executor)
            ]
            usual, ours = (list(map(outcome, each)) for each in futures)
            assert ours == usual, f"seed {seed}: a pool gave {usual}, and the cluster {ours}"
            mapped, items = functools.partial(calls[0][0], scale=2, fails=False), [it[1] for it in calls]
            usual, ours = (list(it.map(mapped, items)) for it in (pool, executor))
            assert ours == usual, f"seed {seed}: a pool's map gave {usual}, and the cluster's {ours}"
