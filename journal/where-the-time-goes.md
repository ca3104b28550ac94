# Where the time goes

**The questions**, written before the runs. One machine cannot answer them, since its nodes share cores, a disk and the loopback.

1. At its full 40 million tasks on 2,000 workers, how far is the rate run from the least time of its machines? Are they busy, waiting, or held up by a tail?
2. The same for the true bytes, before and after stripes.
3. Does the bad night hold on a thousand nodes, at four fifths of their capacity? What breaks first?
