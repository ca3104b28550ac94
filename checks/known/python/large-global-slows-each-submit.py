# A function with a large global table is mapped over the program's own objects. In the control, their class is a library's.
import time
from argparse import Namespace
from dataclasses import dataclass

import lab
import tablestack

TABLE = {str(n): str(-n) for n in range(300_000)}


@dataclass
class Sample:
    key: str


def look_up(sample):
    return TABLE[sample.key]


def seconds_to_submit(executor, kind):
    began = time.process_time()
    results = executor.map(look_up, [kind(key=str(n)) for n in range(150)])
    took = time.process_time() - began
    assert list(results) == [str(-n) for n in range(150)]
    return took


def test(it):
    it.up()
    with tablestack.Client().executor() as executor:
        usual = seconds_to_submit(executor, Namespace)
        took = seconds_to_submit(executor, Namespace if lab.CONTROL else Sample)
    return took < 4 * usual, f"150 calls took {took:.1f} s of CPU to submit, against {usual:.1f} s"


lab.main(test)
