# short-tasks-use-little-of-a-teams-ceiling

On a full cluster, a team with a ceiling on slots gets few of them for very short tasks. Raise or lift its ceiling, or make its tasks longer.

**Who found it.** The model that wrote the ceilings.

**How it showed.** [Its script](../../../checks/known/tasks/short-tasks-use-little-of-a-teams-ceiling.py) has the steps. One run ended with:

    the team has held 2.3 of its 10 slots

**Cause.** Its tasks waited in reserves behind the other owner's, and used up its allowance there. They now go first, which gave 3.8 and 4.6 slots, with a debug build on a busy machine.
Samples then showed 7 to 9 slots while one partition had the whole allowance, and 0 to 5 while it passed from one to another.

A trace of the allowances, the leases and the workers' partitions showed two causes. The partition with the allowance had no worker for up to 1.3 s of its turn of 3 s, since a dozen others asked for the same four.
With a worker, it ran 5 or 6 tasks and had the rest in the reserve, where they count against the allowance. To mend that, the worker would have to know the ceiling, or the other teams lose their reserves.

**Not fixed.** [Larger allowances](../../shares-of-slot-time.md#ceilings-on-slots) helped little. Partitions that have waited equally long no longer split the allowance, and one run after that still gave only 2.8.
With [allowances that follow use](../../ceilings-follow-use.md) it held 2.6, on a debug build at a load of 300. The allowances then stayed, and mostly had workers. The second cause is left: about two thirds of the team's leases lay in reserves.

The same cause can cost a team below its ceiling its share. In the kernel's scenario, with reserves as large as the workers, a team with a ceiling of 15 held 5.4 of 16 slots, and without reserves its 12.
