# restarts-use-up-open-files

With 64 partitions and a limit of 1,024 open files, a store ends after about 16 restarts, and says to raise the limit. Do so.

**Who found it.** A model that tested the stores.

**How it showed.** [Its script](../../../checks/known/stores/restarts-use-up-open-files.py) has the steps. The bug breaks C10, C1 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the store ended after restart 16, and ends again at the next start: error: cannot open /logs/store/0000000000000003.raftlog: Too many open files (os error 24); raise the limit on open files, then start the store again

**Likely cause.** Each term adds a segment to each partition, and a store keeps up to 64 of each partition's segments open, whatever its limit. One cache for the whole store, sized by the limit, would end that.

**Not fixed.** No fix was tried.
