# two-copies-stay-on-one-machine

A large file that is written while one machine of three restarts can keep two of its three copies on one machine, and `status` does not say so.

**Who found it.** A model that tested holders.

**How it showed.** [Its script](../../../checks/known/holders/two-copies-stay-on-one-machine.py) has the steps. The bug breaks C52 of [the promises](../../../checks/PROMISES.md). One run ended with:

    6 of 6 volumes keep two copies on one machine, unflagged; status exits with 0

**Likely cause.** A volume counts as protected once it has two zones and two hosts, however many copies it has.

**Not fixed.** No fix was tried.
