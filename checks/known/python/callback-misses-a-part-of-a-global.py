# A call takes a part of a global object, and a lambda that uses the whole (P21, C42). In the control, the lambda uses the part.
import lab
import tablestack

model = {"weight": 0}
models = [model]


def train(model, report):
    model["weight"] = 7
    return report()


def test(it):
    it.up()
    report = (lambda: model["weight"]) if lab.CONTROL else lambda: models[0]["weight"]
    with tablestack.Client().executor() as executor:
        there = executor.submit(train, models[0], report).result()
    here = train(models[0], report)
    return there == here, f"the task returned {there}, and the same call in the program {here}"


lab.main(test)
