# A call takes a global object, and a lambda that uses it (P21, C42). In the control, the lambda has it from a closure.
import lab
import tablestack

model = {"weight": 0}


def train(model, report):
    model["weight"] = 7
    return report()


def reporter(model):
    return lambda: model["weight"]


def test(it):
    it.up()
    report = reporter(model) if lab.CONTROL else lambda: model["weight"]
    with tablestack.Client().executor() as executor:
        there = executor.submit(train, model, report).result()
    here = train(model, report)
    return there == here, f"the task returned {there}, and the same call in the program {here}"


lab.main(test)
