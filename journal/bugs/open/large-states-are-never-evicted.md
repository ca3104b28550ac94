# large-states-are-never-evicted

Idle mailboxes with states of about 256 KiB stay in memory. Enough of them make a store refuse all new work. Keep large states in files.

**Who found it.** A model that tested the stores.

**How it showed.** [Its script](../../../checks/known/stores/large-states-are-never-evicted.py) has the steps. The bug breaks N8 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after 742 of 2288 states, the store has refused new work for 40 s: store 1 is at its memory limit; remove what is no longer needed

**Likely cause.** A page of over 4 MiB is never evicted, and one page holds dozens of mailboxes.

**Not fixed.** No fix was tried.
