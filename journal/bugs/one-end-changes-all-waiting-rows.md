# One task's end changes all the pages of waiting tasks

**Status.** Open.

**How it showed.** Three stores with a limit of 300 MiB held 13M waiting tasks of three nights, all evicted. One store was killed, and workers were started.
The other two peaked at 616 and 665 MiB in a development build, while a query counted the done tasks every second. An earlier run without queries peaked at 429 MiB. The tests allow 428, and hold to that at their size.
The stores refused new work meanwhile, the tasks went on, and within a minute the memory was back near the limit.

**Likely cause**, from reading. A night's first tasks have followers on every page, so their ends change nearly all pages within seconds. A changed page is packed at once,
but it can be evicted only after a checkpoint. Nothing slows a partition's messages to the pace of its checkpoints.

**Narrowed.** [A nearly full store now packs sooner, and takes checkpoints as its pages change](sweeps-pack-what-every-entry-needs.md). Released nights then stayed under their limit, but this case, with its dead store, has not run again.

**What helps.** `tablestack run` submits only a little ahead of the workers, so few tasks wait.
