# The night on sixteen stores, with the beat and one log

**Question.** On one machine, the disk limits the night. On sixteen stores their processors do, and busy stores have passed leaderships round with no fault.
Do the beat and the single log raise the rate there, and do the leaders stay? Only separate machines can tell. The target is stated for sixteen stores, so no smaller cluster will do.
