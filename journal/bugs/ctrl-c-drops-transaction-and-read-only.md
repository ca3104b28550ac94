# Ctrl-C at the SQL prompt dropped the transaction and the settings

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** After `SET default_transaction_read_only = on` and a Ctrl-C, `CALL cancel_job` cancelled the job. A transaction went on with a newer snapshot.

**Cause.** To cancel was to drop the connection, and the next statement opened another in silence. A broken connection took the same path.

**Fix.** Ctrl-C sends PostgreSQL's request to cancel. If a session with a transaction or a setting is lost, the command exits with 3. Refusing statements until `ROLLBACK` was rejected, since that would not bring a setting back.

**Test.** `sql::prompt::ctrl_c_ends_the_statement_and_keeps_the_transaction_and_the_settings` and `the_loss_of_a_session_with_a_setting_ends_the_prompt`.
