# The true bytes on separate machines

**The questions**, written before the runs. One machine cannot answer them, since its nodes share cores, a disk and a loopback whose packets cost nothing.

1. Where does the time of the bytes run go on 24 machines, with `e2210dd9` and after each big change?
2. What does one slow link cost it?
3. Does a machine make as many tasks among 128 as among 32, and does the whole night of 30 TB end, verified?
4. On sixteen stores, is the night still slower than at `ddf19c2d`?
