# Strangers leaked a store's memory

**How it showed.** `strangers-leak-store-memory.py`: each failed SQL login under a made-up name kept 460 bytes for ever.

**Cause.** The gate made a record of the credential [before its proof](strangers-take-all-sql-sessions.md).

**Fix.** It is asked with `would_admit`, which keeps nothing.

**Test.** `gate::tests::a_credential_that_is_only_asked_about_leaves_nothing`. That the port asks in this way is shown only by the script.

**Cost.** None.
