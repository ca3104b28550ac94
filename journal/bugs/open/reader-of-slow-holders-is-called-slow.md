# reader-of-slow-holders-is-called-slow

A sound worker is called slow if all that it moves is one file, all of whose holders have slow links. Its other young programs run again.

**Who found it.** A model that tested the system at its limits. [The rule for slow machines](../../slow-machines.md) is new in format 15.

**How it showed.** [Its script](../../../checks/known/links/reader-of-slow-holders-is-called-slow.py) has the steps. Seven programs were killed, the worker rested for 15 s, and their job took 52 s for 27.

**Cause.** Two late holders and no prompt one are a strain, and the machine then moves far less than the median.

**Not fixed.** The worker would have to time a read from some other holder before its verdict, and it may know no block there. No code was written.
