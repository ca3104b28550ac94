# excused-store-cannot-stand-in

Once one store of three is excused, both others are required. If either dies before the absent store is back, nothing is served. Start the dead store again, with an empty folder if need be.

**Who found it.** A model that tested clusters under faults.

**How it showed.** [Its script](../../../checks/known/excused-store-cannot-stand-in) has the steps. The bug breaks C3 of [the promises](../../../checks/PROMISES.md). One run ended with:

    within 30 s, two intact stores of three that never restarted give the file as ''

**Likely cause.** An excused store's vote does not count until it has caught up with a leader.

**Not fixed.** It is the price of [the fix for one missing store](../one-store-missing.md), and no other fix was tried.
