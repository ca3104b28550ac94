# status-with-a-nodes-credential-calls-no-roll

With a holder's or worker's access file, `status` can exit with 0 just after holders have died. Use an observer's or admin's file.

**Who found it.** A model that tested the fixes of `status`, and had not written them.

**How it showed.** [Its script](../../../checks/known/operations/status-with-a-nodes-credential-calls-no-roll.py) has the steps. The bug breaks C43 of [the promises](../../../checks/PROMISES.md). One run ended with:

    {'holder-1': (0, b''), 'worker': (0, b'')}

**Likely cause.** Without the right to watch, the roll call is skipped in silence.

**Not fixed.** No fix was tried.
