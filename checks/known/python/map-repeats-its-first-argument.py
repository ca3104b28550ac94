# A sweep sets a global's field and yields the global. The function also reads that global. The control yields copies.
import lab
import tablestack

CONFIG = {"rate": 0, "scale": 10}


def trial(config):
    return config["rate"] * CONFIG["scale"]


def sweep():
    for CONFIG["rate"] in (1, 2, 3, 4):
        yield dict(CONFIG) if lab.CONTROL else CONFIG


def test(it):
    it.up()
    with tablestack.Client().executor() as executor:
        got = list(executor.map(trial, sweep()))
    return got == [10, 20, 30, 40], f"map gave {got} for [10, 20, 30, 40]"


lab.main(test)
