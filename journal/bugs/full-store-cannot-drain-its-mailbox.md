# A full store could not empty the mailbox that had filled it

**Who found it.** A model that tested the stores.

**How it showed.** The mailbox had a state of 20 kB, which the steps did not change. One run ended with:

    only 0 of 2480 messages could be consumed: store 1 has too little free disk; remove what is no longer needed

**Cause.** A call is admitted by its arguments alone, and every step carried its whole state.

**Fix.** A step that keeps the state and sends nothing is the call `ConsumeMail`, which a full store takes. This waits for format 13.

**Test.** `shortages::a_full_store_lets_a_mailbox_with_a_large_state_be_emptied`.

**Cost, and what is left.** A full store still refuses a step that writes a new state of over 512 bytes for each message.
