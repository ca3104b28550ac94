"""A module that travels with the function (cloudpickle.register_pickle_by_value, the usual way to send local code)
must arrive as it is at `submit`. CONTROL=1 gives the function a default argument, which turns the cache off."""

import sys
import types

import cloudpickle
import tablestack
from common import CONTROL, conclude

settings = sys.modules["settings"] = types.ModuleType("settings")
cloudpickle.register_pickle_by_value(settings)


def scaled(number):
    return number * settings.scale


def main():
    scaled.__defaults__ = (0,) if CONTROL else None
    with tablestack.LocalCluster(interpreters=1) as cluster, cluster.executor() as executor:
        sweep = [executor.submit(scaled, 10).result(60) for settings.scale in [1, 2, 3]]
        return sweep != [10, 20, 30], f"scales 1, 2, 3 gave {sweep}"


if __name__ == "__main__":
    conclude(*main())
