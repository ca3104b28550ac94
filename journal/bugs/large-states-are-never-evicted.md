# Mailboxes with large states were never evicted

**Found by** a model that tested the stores.

**How it showed.** A store with `--memory-limit 400M` was given idle mailboxes with states of 256 KiB. After 742 of 2,288 it refused all new work for good.

**Cause.** A page of over 4 MiB is *large*, and a checkpoint has it row by row. Only a page with one place could be evicted, and one page holds dozens of mailboxes.

**Fix.** An evicted large page keeps the places of all its pieces, and reads them one at a time. A start leaves such pages on the disk too. No stored byte changes.
Splitting pages by their bytes was rejected, since it would move the pages' boundaries, which replicas of two releases must agree on. So a look at one evicted mailbox still reads its whole page.

**Test.** `a_page_of_long_rows_is_evicted…` in the store's `checkpoints.rs`.
