# `up` waited for 20 s once the initial stores were gone

**Found by** a model that tested the operator's tools.

**How it showed.** After a local cluster's first three stores had been removed, each `up` took 20 s.

**Cause.** It asked only the stores that `store.toml` names whether the leaders were elected.

**Fix.** It also asks those that have joined.

**Test.** None, since only the time differs. The tester's script was run again.
