# Parity did not mend a page that was damaged in two groups

**Who found it.** A model that tested the stores.

**How it showed.** An only replica had one flipped bit in each MiB of a checkpoint. One run ended with:

    the store refuses to start: error: /checkpoints/1/0.pack is damaged: a page does not match its checksum; partition 1 has no other replica, so restore the folder from a backup

**Cause.** One window of flips was tried on the whole page, though each group of parity has damage in a place of its own.

**Fix.** Each group has its own guesses. The search tries one damaged group, then two, and so on, until the hash is right.

**Test.** `a_page_is_rebuilt_though_each_of_its_groups_is_damaged` in `crates/db/store`.

**Cost, and what is left.** The guesses multiply, so the search ends after 64 GiB of hashing. A page of over 3 MiB with damage in four of its groups may stay unmended.
