# restart-before-excuse

Three stores stop serving if one never returns from a power cut, or if a second restarts before the first is excused, about 12 s after its death. Start the missing store, with an empty folder if need be. No data is lost.

**Who found it.** A model that tested clusters under faults.

**How it showed.** [Its script](../../../checks/known/restart-before-excuse) has the steps. The bug breaks C3 of [the promises](../../../checks/PROMISES.md). One run ended with:

    within 30 s of their start, two intact stores of three give the file as ''

**Likely cause.** A store that has restarted cannot tell whether its disk is an old one, so it needs the word of the others.

**Not fixed.** [The excuse](../one-store-missing.md) has narrowed it to these cases, in which [serving would be unsafe](../../rejoining.md).
