# `serve` consumed messages that its handler had not worked on

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** With an `async def` handler, the messages were consumed and the handler never ran. A `step.consume` above the number of letters was lowered in silence.

**Cause.** `serve` dropped what the handler returned, and the client capped the count.

**Fix.** Both raise, and consume nothing.

**Test.** `python/tests/test_stopping.py`: `a_step_consumes_nothing_that_it_has_not_worked_on`.
