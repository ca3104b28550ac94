# A merge of sixteen samples never started

**Found by** a model that tested `e2210dd9`.

**How it showed.** It waited for a worker that reached the folder above its output's.

**Cause.** Above 16 folders, all the deepest were widened, even one that merged with no other.

**Fix.** `Transfers::labels` widens only to folders that cover several, the deepest and fullest first, and stops at 16.

**Test.** `only_folders_that_merge_are_widened` in `os/protocol/src/outside.rs`. The old rule gives `results/` for its case. The finder's script showed the bug before, and passes now.
