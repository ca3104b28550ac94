# Stores with zones beside holders without prevented stripes

**Found by** a model that tested `e2210dd9`.

**How it showed.** Files took three times their size, with a copy of each on the stores.

**Cause.** That of [the stray zone](stray-zone-unstripes-every-file.md).

**Fix.** The same. Stores without zones beside holders of one zone count as no zones. If the stores name other zones than the holders' one, they still get a copy, and `status` warns of it.

**Test.** That test, and `holders_in_one_zone_are_named_if_they_put_a_copy_of_everything_on_the_stores`. It was not run without the fix: what it asserts is what the script showed to be false.

**Cost.** Files on holders without zones no longer have a copy on a store, and those on holders of one zone have none on stores without zones.
