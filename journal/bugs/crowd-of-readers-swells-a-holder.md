# Crowd of readers swells a holder

**Found by** a model that tested `e2210dd9`.

**How it showed.** 300 or 400 machines read one file of 8 MiB, over links of 1 Gbit/s. Its holder takes 430 to 770 MiB more, and in one run still had it 30 s later. The manual says 256 MiB. It grows by 1 to 2 MiB for each reader (76 MiB for 40), so 2,000 machines would cost 2 to 4 GiB, beside that machine's tasks. The five holders of pieces take up to half as much each. No fault. 4 of 4 with packets of 1,500 bytes; with loopback's 64 KiB it stayed under 200 MiB.

**Cause,** as read at that commit. `crates/db/store/src/sockets/blocks.rs:55` gives the budget back once a copy of the block is in the connection's outbox, and `crates/db/net/src/gate.rs:102` does not bound workers' outboxes. Keep the permit until the socket has taken the block.

**Fix.** An answer stays in the outbox as the block itself, without a copy, and readers who ask for a block that is still on its way get the same memory. A block is read from the disk again after two seconds, or once no outbox has it.
With 400 readers the busiest holder took 26 MiB more, where the build before took 239 that day. These are single runs. The copy is avoided only from format 15 on.

**Not chosen.** Keeping the permit. All workers share one allowance, so some dozens of paused readers would have used it up and stopped every read of that holder.
So many readers of *different* blocks are still bounded only for each connection, as [the manual](../../docs/security.md) says. A reader whose socket is full also has up to 256 KiB of encrypted bytes waiting.

**Tests.** `readers_share_a_block_only_while_it_is_on_its_way_and_fresh`, in `crates/db/holder/tests/requests.rs`, and `an_answer_is_sent_from_where_it_lies`.
