# A holder with a store's name made `node drain` drain the store

**Found by** a model that tested the operator's tools at `97928c34`.

**How it showed.** A holder ran on a machine called `store-4`, and took that name. `node drain store-4` drained the store and exited with 0. Erasing the holder's disk then lost its copies.

**Cause.** A name that looked like a store's was never looked up among the holders. Only `--name` refused such names.

**Fix.** The commands look among both. A name that means both is refused, with the spelling for each. One that only a holder has means the holder.

**Test.** `a_holder_whose_machine_has_a_stores_name_is_not_taken_for_that_store`.
