# A resumed submission failed during a raise

**How it showed.** One of 300 seeds of the simulator's `--raise` failed with "there is no such procedure".

**Cause.** A partition answers a call of a format that it has yet to log as busy, but only if the call is marked, and only a newer field marks it. `CloseRelay` has none.

**Fix.** `CloseRelay` is refused as busy until then. `ConsumeMail` had the same gap in the raise to format 13. Released logs must replay alike, so there the client falls back on a whole step.

**Test.** The kernel's `raises.rs`. The fallback has none.
