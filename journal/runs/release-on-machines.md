# Release 0.2 on separate machines

**The questions**, written before the runs. One machine cannot answer them, since its nodes share one disk and the loopback.

1. Room reservations, rebalancing and bulletins have run only as processes on one machine. Does the bytes run keep its rate with them, on 16 and on 64 machines?
2. Does it keep three quarters of its rate while a tenth of the holders is slow? Do acknowledged bytes survive a power cut of all machines, now that a store has one log?
3. Does the rate still grow from 64 machines to 256? That is the smallest cluster on which the stores, and not the links, could be the limit.
4. On sixteen stores, for which the target is stated, what is the verified rate against that of `4637c3a`? What is the wait when the night is paced, and how long does a failover take?
5. Added after a terabyte had passed on 256 machines: does a whole night of 40M tasks and 30 TB go through there, at a steady rate and with the stores' memory bounded?
