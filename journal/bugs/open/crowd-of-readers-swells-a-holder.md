# Crowd of readers swells a holder

**Found by** a model that tested `e2210dd9`.

**How it showed.** 300 or 400 machines read one file of 8 MiB, over links of 1 Gbit/s. Its holder takes 430 to 770 MiB more, and in one run still had it 30 s later. The manual says 256 MiB. It grows by 1 to 2 MiB for each reader (76 MiB for 40), so 2,000 machines would cost 2 to 4 GiB, beside that machine's tasks. The five holders of pieces take up to half as much each. No fault. 4 of 4 with packets of 1,500 bytes; with loopback's 64 KiB it stayed under 200 MiB.

**Cause,** as read at that commit. `crates/db/store/src/sockets/blocks.rs:55` gives the budget back once a copy of the block is in the connection's outbox, and `crates/db/net/src/gate.rs:102` does not bound workers' outboxes. Keep the permit until the socket has taken the block.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/crowd/crowd-of-readers-swells-a-holder.py) shows it.
