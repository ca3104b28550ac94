# A forced removal left a volume with one copy

**How it showed.** One seed of the simulator's `--moves --absences` failed the check of copies. That seed does something else by now.

**Cause**, inferred, since the seed was not replayed. The simulated operator removed stores with `accepts_loss`, and never waited for their volumes. A volume may be saved on two stores of three, and then has one copy left.
The cluster did as it was told. Without that flag it refuses, and even `node remove --accept-data-loss` waits for the volumes of a store that is up.

**Fix.** The operator forces a store out only if each of its volumes keeps a majority. Otherwise it asks without the flag. The check is unchanged.

**Test.** The story `a_volume_that_was_saved_on_two_stores…` forces the case. The removal is refused, or else the file stays readable and gets its three copies back.
