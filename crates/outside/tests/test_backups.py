"""A backup into a bucket destroys no better backup, and nothing that is not a backup."""

import os

import pytest
from conftest import Cluster


@pytest.mark.parametrize("key", ["generation-1/reads.fq", "generation-0123456789abcdef/reads.fq"])
def test_a_backup_refuses_a_prefix_whose_objects_only_begin_like_its_own(bare, bucket, key):
    bucket.put(key, b"the only copy")
    assert "other objects" in bare("backup", bucket.url, code=1)
    assert bucket.get(key) == b"the only copy"


def test_a_backup_that_lacks_a_file_leaves_the_buckets_whole_one(s3, bucket, tmp_path):
    old, new = (Cluster(tmp_path / name, "--workers=0", "--stores=1") for name in ("old", "new"))
    staging = os.environ | {"TMPDIR": str(tmp_path)}
    try:
        old("fs", "put", "-", "/file", data=(data := os.urandom(200_000).hex().encode()))
        old("backup", bucket.url, env=staging)
        volumes = [it for it in (tmp_path / "old/store-1/volumes").rglob("*") if it.is_file()]
        [(volume, at)] = [(it, at) for it in volumes if (at := it.read_bytes().find(data[:64])) >= 0]
        with volume.open("r+b") as file:
            file.seek(at)
            file.write(b"rot")
        assert f"{bucket.url} keeps its earlier backup" in old("backup", bucket.url, env=staging, code=1)
        new("restore", bucket.url, env=staging)
        assert new("fs", "get", "/file", "-") == data.decode()
    finally:
        old.down()
        new.down()
