# During an upgrade, `node remove --accept-data-loss` could not remove a holder of a lost block

**Who found it.** A model that tested the upgrade and had not written it.

**How it showed.** While a store of 0.2 led, the new command exited with 1, "a volume needs another holder with room", for a running holder of a volume with a lost block. 0.2's command removed it.

**Cause.** New owners leave such a volume out of `held` once its other blocks are safe, so the command had stopped excusing it. Owners of 0.2 count it for ever.

**Fix.** Before format 13, a removal that accepts the loss again stops waiting when the only unsettled volumes have lost blocks, and the holder has no more than those. Plain drains and removals wait as before.

**Test.** `an_accepted_loss_does_not_wait_for_an_old_owners_lost_volumes` in `crates/cli/src/commands/node/holders.rs`. On real processes it takes two builds, so only the tester's script showed it there.

**Cost.** An owner of 0.2 does not say whether such a volume's other blocks have been copied, so while one leads, the command knows no more about that than 0.2's did.
