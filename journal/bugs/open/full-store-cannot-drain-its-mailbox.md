# full-store-cannot-drain-its-mailbox

A full store refuses a step that only consumes messages, if the mailbox's state has over 512 bytes for each message of the step. Make room first, or remove the mailbox.

**Who found it.** A model that tested the stores.

**How it showed.** [Its script](../../../checks/known/stores/full-store-cannot-drain-its-mailbox.py) has the steps. The bug breaks D3, D21 of [the promises](../../../checks/PROMISES.md). One run ended with:

    only 0 of 2480 messages could be consumed: store 1 has too little free disk; remove what is no longer needed

**Likely cause.** A step's growth is estimated as its whole state, less 512 bytes for each message, even if the state stays as it is.

**Not fixed.** No fix was tried.
