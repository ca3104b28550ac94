# A backup did not fit machines like its own

**Who found it.** A model that tested the manual's promises.

**How it showed.** 160 MiB were restored onto three holders of 60 MiB and three of 400 MiB. The restore broke off on a small one, and the cluster stayed closed.

**Cause.** Every volume was placed by the room that the holders had at the start.

**Fix.** From format 13 on, the command goes through the volumes in order, and notes in the plan from which volume on each holder is full. Replicas place by that list too. A backup that cannot fit is refused before the cluster closes.
With that alone the script still failed: a holder counts a block's room twice until it has synced it. So a batch that is refused as full is sent once more, alone, and the plan leaves a 64th of the room spare.

**Test.** `small_holders::a_restore_gives_a_small_holder_only_what_fits`.
