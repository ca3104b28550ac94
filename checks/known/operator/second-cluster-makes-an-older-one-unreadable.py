#!/usr/bin/env python3
"""A Python program that has used a cluster of format 14 can no longer read large files from one of format 13.

CONTROL=1 leaves the second cluster out.
"""

import os

import tablestack
from rig import CONTROL, Cluster, give_up, verdict

old, data = Cluster("old", program=os.environ["TABLESTACK13"]), os.urandom(300_000)
old.put("/a/file", data)
source = tablestack.Client(old.access, timeout=5)
source.files.cat_file("/a/file") == data or give_up("the first read")
if not CONTROL:
    tablestack.Client(Cluster("new", 1).access).files.pipe_file("/a/file", data)
try:
    found = source.files.cat_file("/a/file")
except Exception as error:
    found = error
verdict(found != data, "the second read gives", "the file" if found == data else repr(found))
