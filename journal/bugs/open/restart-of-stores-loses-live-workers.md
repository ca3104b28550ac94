# restart-of-stores-loses-live-workers

If all stores restart at once under thousands of workers, and both sides are short of CPU time, tasks of live workers run again.

**Who found it.** A model that put the cluster under stress.

**How it showed.** [Its script](../../../checks/known/stress/restart-of-stores-loses-live-workers) has the steps. With everything on four cores 9,927 tasks ran again, and none with the same slots on 40 workers.
Another script gave the stores and the workers four cores each, at a high priority on a machine with a load of 150: 1,936 tasks ran again, and the stores accepted 18,000 to 24,000 connections after each restart. Each figure is of one run.

**Likely cause.** Each worker opens up to seven connections at once, and the handshakes outlast its session.

**Not fixed.** [Eight quiet cores survive it](../../without-partition-0.md), but nothing prevents the storm. A process's workers would have to share their connections.
