# short-tasks-use-little-of-a-teams-ceiling

On a full cluster, a team with a ceiling on slots gets few of them for very short tasks. Raise or lift its ceiling, or make its tasks longer.

**Who found it.** The model that wrote the ceilings.

**How it showed.** [Its script](../../../checks/known/tasks/short-tasks-use-little-of-a-teams-ceiling.py) has the steps. One run ended with:

    the team has held 2.3 of its 10 slots

**Likely cause.** Its tasks wait in reserves behind the other owner's, and use up its allowance there.

**Not fixed.** [Larger allowances](../../shares-of-slot-time.md#ceilings-on-slots) helped little.
