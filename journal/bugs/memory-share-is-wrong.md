# A job's page showed a wrong share of memory, and hid errors

**Who found it.** A model that used the dashboard in a browser, and had not written it.

**How it showed.** A task that was killed at 162 MB of 100 showed as a green 4%. A task that printed to stderr did not show its error.

**Cause.** The page divided one task's peak by another's limit, and took stderr for the error.

**Fix.** The query divides within each attempt. The error is always shown.

**Test.** `web::dashboard::each_attempts_memory_is_set_against_its_own_limit_and_stderr_hides_no_error`.
