# released-night-stalls-tight-stores

When millions of saved tasks wait behind one that ends, stores at their memory limit can hold writes for seconds, and tasks can run again.

**Who found it.** A model that ran [nights in a row](../../runs/nights-in-a-row.md).

**How it showed.** Six million tasks under 1500M had a write of 9.4 s and 15,960 reruns, and in a second run a write of 3.1 s and no rerun. [Its script](../../../checks/known/stress/released-night-stalls-tight-stores) is smaller. The bug breaks N5 of [the promises](../../../checks/PROMISES.md). One run, on a machine with a load of over 200, ended with:

    the longest write took 3490 ms, and 0 tasks ran again

Its control has not been run.

**Not fixed** wholly. [Four causes are mended](../sweeps-pack-what-every-entry-needs.md). Four million tasks under 1000M then had no write over 0.9 s, and no rerun, on six cores. But the script still shows: on all 32 cores, at a load of 110, it had writes of 5.6 and 5.1 s, with no rerun. `da5e6f05` had 3.0 and 5.8 s in such runs. The six million have not run again.

**What is left.** With many threads a store still hovers at a limit of 500M, and refuses writes while it is short. A thread's entries take turns, two full ones for each of eight replicas, and an entry whose rows have just become dear takes 50 to 100 ms before the next is eased.
