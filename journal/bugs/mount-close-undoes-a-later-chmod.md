# A `close` undid a later `chmod`

**Found by** a model that tested the mount and had not written it.

**How it showed.** While a file was being written, `chmod 666` ran on that machine, and `chmod 600` on another. The `close` brought back 666.

**Cause.** The mode was saved at once, and also kept for the next save.

**Fix.** A mode or owner is saved at once, and a save carries none.

**Test.** `mount::standing::a_close_undoes_no_later_chmod`.
