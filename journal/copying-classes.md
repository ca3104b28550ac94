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
So the copy is still sent.

**The rule.** Once a call is loaded, the script's names are bound to the module's own object, if that had the copy's contents when a call first named it, and if only the script's globals refer to the copy. The module's object is never replaced or written.

| option | verdict |
| --- | --- |
| The copy takes the module's contents, and becomes the module's global | The first design. A model found three wrong answers in it: an argument took earlier tasks' changes, a name followed the module's rebinding, and a module kept the first task's copy |
| Always a copy, as cloudpickle does | Simplest, but a task's `SETTINGS["cutoff"] = n` would again miss the module's functions, which is plainer use than those three |
| Bind the name whatever else refers to the copy | A default, as in `config=CONFIG`, would no longer be that global, which it is both in a pool and in cloudpickle |
| Put the module's object into the pickler's memo | Exact, but it takes three passes to tell a call's data from its definitions. Not built |
| **Bind the names if nothing else refers to the copy** | Chosen. Reference counts tell. A call gets either a pool's answer or cloudpickle's |

These stay two objects:

- one that the program has changed, or that an earlier task changed before any call named it;
- one that the call also holds as an argument or a default, or deeper than in a list or dict among the script's globals;
- one that is no tree of plain data and ordinary instances, and one of an installed package.

## Cost

Microseconds of one thread's time, the best of seven rounds, in three alternating runs on a loaded machine.

| function | pickling, before | after | loading, before | after |
| --- | --- | --- | --- | --- |
| empty | 9 to 13 | 8 | 8 to 14 | 9 to 14 |
| names a frozen dataclass | 148 to 163 | 149 to 235 | 96 to 103 | 114 to 159 |
| names a class of 200 methods and 200 constants | 1,221 to 1,338 | 776 to 1,374 | 818 to 987 | 552 to 955 |
| names an imported dict of 20 entries | 14 to 16 | 21 to 37 | 15 to 16 | 15 to 24 |

The last row is of the first design. Binding a name costs each task 25 µs for 20 entries. For 100,000 it costs 32 ms, beside 21 ms of unpickling, and 162 ms beside 116 if each entry is a list.
