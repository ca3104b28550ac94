# An invalid job's error showed its `env` to observers

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A job's error quoted a value of `env`.

**Cause.** The parser's errors quote what they met.

**Fix.** Errors under `env` leave the value out.

**Test.** `flaws::no_error_quotes_a_value_of_env`.

**Cost.** None.
