# One stray `--zone` turned every stripe into copies

**Found by** a model that tested `e2210dd9`.

**How it showed.** An eighth holder joined seven without zones, and all files took three times their size for good.

**Cause.** No zone counted as a zone, so there were two, and no stripe fits in two.

**Fix.** From format 15 on a holder without a zone shares one with nobody, and one holder outside the zone of all others makes no second zone. `status` names it. [The decision](../safe-means-safe.md) has the options.

**Test.** `volume_stripes::a_stray_or_missing_zone_unstripes_nothing_and_is_named`. It was not run without the fix: what it asserts is what the script showed to be false. `a_stripe_turns_into_copies_when_a_second_zone_appears_or_more_copies_are_wanted` now opens that zone with two holders.

**Cost.** A second zone counts from its second holder on.
