# Copying classes

A model that compared scripts with a process pool found eleven ways in which a class or a global differed in a task. Eight came from one cause: cloudpickle *defines* a class again, empty at first and under a random id.

**The rule.** A process has one copy of each class, and none of the script's code runs to make it. `copies.py` enforces that for calls and values alike, and `classes.py` sends what it needs.

| option | verdict |
| --- | --- |
| Import the script in the task, as `spawn` does | Notebooks have no file, and scripts without a guard would run again |
| A pickle format of our own for classes | Results would have to wait for format 15, and spawned calls would fail on old workers |
| **cloudpickle's functions by name, replaced as the pickle is loaded** | Chosen. The rest goes in arguments that cloudpickle ignores. The package of `e2210dd9` loads these calls and results, with its old flaws |
| Put a base's hook in place only when the load has ended | Tried. It fails in the program, whose base is whole, when a result brings a subclass that a task has defined. The hook is now muted for one thread, and a script's metaclass is passed over |
| An id that is only the class's name | A notebook's second definition would take over the first one's results |

A hook of the script that writes into a *module* no longer does so in a task. That is like any other assignment of the program's to a module.

## Objects of the user's modules

To send `SETTINGS` by name would lose what the program has assigned to it, which has always reached its functions. pickle also has no hook for a dict, so other references in the call would lead to a copy.
So the copy is still sent. If it equals what the module had at first, it takes the module's contents and becomes the module's global.

These stay two objects, as before:

- one that the program has changed, or that an earlier task changed before any call brought it;
- one with more than 1,000 parts, or with instances among them, and one of an installed package;
- one that the module also holds elsewhere, such as in a default or an instance.

## Cost

Microseconds of one thread's time, the best of seven rounds, in three alternating runs on a loaded machine.

| function | pickling, before | after | loading, before | after |
| --- | --- | --- | --- | --- |
| empty | 9 to 13 | 8 | 8 to 14 | 9 to 14 |
| names a frozen dataclass | 148 to 163 | 149 to 235 | 96 to 103 | 114 to 159 |
| names a class of 200 methods and 200 constants | 1,221 to 1,338 | 776 to 1,374 | 818 to 987 | 552 to 955 |
| names an imported dict of 20 entries | 14 to 16 | 21 to 37 | 15 to 16 | 15 to 24 |
