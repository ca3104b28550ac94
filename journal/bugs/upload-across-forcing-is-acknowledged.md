# An upload across an unsafe recovery was acknowledged, and could not be read

**How it showed.** `upload-across-forcing-is-acknowledged`: `fs put --force` was under way while its bulk partition lost some blocks. It exited with 0, the
old version was gone, and the new one lacked those blocks.

**Cause.** Nothing ended an upload when one of its partitions lost entries.

**Fix.** A work partition drops the uploads that have a stripe on a partition that was recovered, and all of them if it was recovered itself. It also refuses the calls that
have taken such an upload and still wait for their names. The news may come late, so each block's answer says how many unsafe recoveries its partition has had, and the
client gives up if that changes. A link that is made before the work partition has heard, with no block sent since, belongs to the lost time.

**Test.** `losses.rs` among the kernel's scenarios. The simulator's `--unsafe-recovery --bystanders`, with the planted bug `LinkAfterLoss`.

**Cost.** Such an upload fails even if no block was lost. `PutBlock` answers with a number.
