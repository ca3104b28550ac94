# A Python client of the old cluster could query the restored one

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** After a restore at the same addresses and with the same credentials, the client's other calls were refused. Its `query` worked, and a `CALL` reached a job.

**Cause.** Each query finds the stores anew, by the access file alone.

**Fix.** A session knows its store's history, and the client sends nothing if that is foreign to its own map.

**Test.** `test_replaced_cluster.py`.
