# The bytes run on separate machines

**The questions**, written before the runs. On one machine all holders share one disk and the loopback, so three things cannot be seen there:

1. Does each machine with a worker and a holder reach the customer's 75 tasks and 56 MB a second, with only three stores?
2. Does the rate grow with the machines, from 16 to 64?
3. Does a job survive the loss of a holder's machine, and a power cut of all, with every acknowledged byte?
