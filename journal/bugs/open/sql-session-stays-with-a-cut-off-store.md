# sql-session-stays-with-a-cut-off-store

An open session of psql or another driver fails with `57P03` if its store is cut off from the other stores, though every partition has a majority. Reconnect with a fresh `sql --url`. `tablestack sql` and Python reconnect by themselves, except in a transaction or after a `SET`.

**Who found it.** A model that tested SQL under faults.

**How it showed.** [Its script](../../../checks/known/sql-session-stays-with-a-cut-off-store) has the steps. The bug breaks Q5, C2 of [the promises](../../../checks/PROMISES.md). One run ended with:

    mail was saved, and the open session then said: ERROR:  partition 0 is unavailable (127.101.0.1:7400 is silent); see `tablestack status`

**Likely cause.** A driver chooses its store only when it logs in.

**Not fixed.** [Our own clients now reconnect](../sql-session-stays-with-a-cut-off-store.md). Other drivers do not.
