# clean-restart-reads-every-byte

Even after a clean stop, a store or holder reads back all its files' bytes before `status` exits with 0. It serves meanwhile, but a rolling restart waits over an hour for each terabyte.

**Who found it.** A model that tested restarts.

**How it showed.** [Its script](../../../checks/known/clean-restart-reads-every-byte) has the steps. One run ended with:

    after a clean restart the store had read 300 MiB, of 300 MiB stored, when status exited with 0

**Likely cause.** A node that starts does not take its disk on trust.

**Not fixed.** See [the earlier entry](../clean-restart-reads-every-byte.md).
