# A call with an id hung on an argument with shared parts

**Who found it.** A model that tested tasks' results and had not written the code.

**How it showed.** `submit` with an id took 17 s for a graph of 22 bubbles, and did not return for 40.

**Cause.** The digest must not depend on which equal objects are one object, so it pickled without a memo. That visits an object once for each path to it.

**Fix.** Each object is described once, without its parts, and its digest is made from that and from theirs. Objects in and above a cycle are told apart in rounds, which no order of visits affects. To fall back on the memo after a budget would have refused equal calls that share differently.

**Test.** `test_a_graph_with_shared_nodes_is_identified` in `python/tests/test_ids.py`.

**Cost.** While a call with a chosen id is digested, each of its objects has a record in memory. The time was not measured.
