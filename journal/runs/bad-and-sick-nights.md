# The bad night and the sick night of format 15

**The questions**, written before the runs. One machine cannot answer them, since it carries neither a thousand nodes nor 20,000 tasks of 75 kB a second.

1. Does the bad night still hold on a thousand nodes, at four fifths of the capacity, after the work on the bytes?
2. Does the sick night end in time, with no failed task? Does `status` name the sick machines, and only those?
3. What causes each stall and each rerun on a live, sound worker?

A few small machines first show that the nodes' own network namespaces work across real ones.
A second cluster repeats both nights with the fixes, and asks one more question: does the cut of one zone of three make live workers give tasks back?
