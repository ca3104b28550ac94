# released-night-stalls-tight-stores

When millions of saved tasks wait behind one that ends, stores at their memory limit can hold writes for seconds, and tasks can run again.

**Who found it.** A model that ran [nights in a row](../../runs/nights-in-a-row.md).

**How it showed.** Six million tasks under 1500M had a write of 9.4 s and 15,960 reruns, and in a second run a write of 3.1 s and no rerun. [Its script](../../../checks/known/stress/released-night-stalls-tight-stores) is smaller. The bug breaks N5 of [the promises](../../../checks/PROMISES.md). One run, on a machine with a load of over 200, ended with:

    the longest write took 3490 ms, and 0 tasks ran again

Its control has not been run.

**Likely cause.** All roots become ready at once, and the stores reach their limit within three seconds. A shortage's sweep then packs every page, the busy ones too: a store fell from 1,544 to 852 MiB, and the longest write came in those seconds.
That repeats for as long as the night lasts. The two work threads were 65 to 80% busy, and their profile is led by allocation, copies and compression. A task cost the stores 144 to 160 µs, against 45 to 50 in a night that is saved as it runs.

**Not fixed.** No code was tried. A sweep might spare the pages that were used since the last one, unless the shortage is severe.
