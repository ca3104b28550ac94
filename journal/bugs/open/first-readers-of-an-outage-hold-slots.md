# first-readers-of-an-outage-hold-slots

The first tasks to need an input that has just become unreachable hold their slots for up to 20 s, which can delay other jobs.

**Who found it.** A model that tested tasks under faults.

**How it showed.** [Its script](../../../checks/known/first-readers-of-an-outage-hold-slots) has the steps. The bug breaks J26 of [the promises](../../../checks/PROMISES.md). One run ended with:

    beside four readers and a holder that is down, another job's empty task took 17 s

**Likely cause.** Readers wait aside only once a worker has said that it gets no bytes.

**Not fixed.** [A fix has narrowed it](../first-readers-of-an-outage-hold-slots.md).
