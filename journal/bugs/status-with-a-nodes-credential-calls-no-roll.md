# `status` called no roll with a worker's or holder's credential

**Who found it.** A model that tested the fixes of `status`, and had not written them.

**How it showed.** With either access file, `status` exited with 0 a second after all holders had been killed.

**Cause.** Those roles could not list the holders, and the roll call was then skipped in silence.

**Fix.** Every role may read the holders' rows and the owners' counts, and the roll is always called. Those roles could already look up holders' addresses, and get the counts with a store's status.

**Test.** `holders::status_calls_the_roll_with_a_workers_or_a_holders_credential_too`.

**Cost.** While a store of 0.2 leads a partition, this release's `status` exits with 1 for those roles, and says that it cannot tell.
