# wide-senders-double-a-stores-memory

When 1,500 tasks each send to 1,500 others, a store can take twice its memory limit. Leave the machine that much room.

**Who found it.** A model that tested very large jobs.

**How it showed.** [Its script](../../../checks/known/stress/wide-senders-double-a-stores-memory) has the steps. The bug breaks N8, D3 of [the promises](../../../checks/PROMISES.md). One run ended with:

    at a limit of 400 MiB the stores peaked at 705 706 722 MiB, with 210 tasks done

**Likely cause.** It was not traced. A guess is that each pair of partitions may have 16 MiB on its way, whatever the limit.

**Not fixed** as far as its script shows. **Narrowed.** [Full bags lay 80 to a leaf](../../toil.md), so all mail was always in use. With small leaves and a slower intake, the stores peaked at 494, 499 and 562 MiB. That is still over a quarter above the limit, and so near the script's bound that it may or may not show.
