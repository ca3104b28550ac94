"""`clear` of `fsspec.get_mapper(url)` must empty the directory, or raise. Here its credential may not write.
CONTROL=1 asks the file system for the mapping."""

import fsspec
import tablestack
from common import CONTROL, conclude


def main():
    with tablestack.LocalCluster(workers=0) as cluster:
        cluster.files.pipe("/store/key", b"old")
        observer = {"access_file": str(cluster.folder / "observer.toml")}
        if CONTROL:
            mapping = fsspec.filesystem("tablestack", **observer).get_mapper("/store")
        else:
            mapping = fsspec.get_mapper("tablestack:///store", **observer)
        try:
            mapping.clear()
        except (OSError, tablestack.Error) as error:
            return False, f"it raised {error!r}"
        return bool(list(mapping)), f"`clear` returned, and the mapping has {list(mapping)}"


if __name__ == "__main__":
    conclude(*main())
