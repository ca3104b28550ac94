# Functions that wrote into a new folder ran twice

**Who found it.** A model that tested the core and had not written it.

**How it showed.** Seven of eight functions that each called pandas' `to_csv` on a file of their own ran twice, with no fault. In 0.2 they ran once.

**Cause.** `fsspec.open` calls `makedirs(exist_ok=True)`, which looked at the path. Since looks are validated, the commit expected the folder to be missing still.

**Fix.** That call tells its caller nothing about a missing folder, so its look, `Look::ToEnsure`, remembers only what exists. `mkdir` does tell, and stays validated. So do `isdir` and `exists`.

**Test.** `test_a_rival_that_makes_the_folder_matters_only_if_that_is_an_error`.

**Cost.** Libraries that make the folder by `mkdir`, or ask about it first, still cause reruns. The manual says to make it beforehand.
