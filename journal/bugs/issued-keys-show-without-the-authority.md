# Issued keys were readable once the authority had been taken away

**How it showed.** An administrator's credential was issued beside a worker's file, handed out, and removed with `rm`. `authority.toml` was put in a safe place, as no node needs it. After the worker's next start, any program read that key in `issued-credentials`.

**Cause.** A worker hid that folder only if `authority.toml` lay beside it. Otherwise it covered just the files to which a link still led.

**Fix.** The folder is hidden whenever it exists.

**Test.** `cli`: `issued_credentials_stay_hidden_when_the_authority_has_been_taken_away`.

**Cost.** None.
