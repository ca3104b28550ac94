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

- one that the program has changed, or a large one that an earlier task changed before any call named it;
- one that the call also holds as an argument or a default, or deeper than in a list or dict among the script's globals;
- one that is no tree of plain data, ordinary instances and [arrays or the like](bugs/imported-array-stays-two.md), and one of an installed package.

### When they stay two

| option | verdict |
| --- | --- |
| Write the program's changes into the module's object | Tasks that do not name it would see them or not, by their interpreter. To undo them afterwards would also undo what the module has loaded meanwhile |
| Refuse each call that has such a pair | `CONFIG.cutoff = 7` beside any use of the module is plain use, and the manual says what it gives |
| Fail a task that changes either | A scratch table that only one side uses would fail too |
| **Fail it if the two then differ, and its code can reach the module's** | Chosen, in `doubles.py`. It changes no result. Generators, private and cached attributes, and the insides of libraries' objects other than arrays and data frames do not count, since mere use changes them |

The reach goes by the names in the code, so `getattr` with a computed name escapes it, and so does a change that the task takes back before it ends. A task fails though the other side never ran, if it might have.

## Registries

| option | verdict |
| --- | --- |
| Record keywords by replacing `builtins.__build_class__` | Exact for keywords, but it touches every class of every program, and does nothing for methods |
| Run the hook on the whole class | It would change the class's lists a second time, and wrap its methods twice |
| Refuse a hook that takes keywords, or a class that is filed differently | A class that a task uses without its registry works today |
| Send whole registries | They hold the module's own objects, and classes that cannot be pickled |
| **Send the class's own entries, and a digest of the others** | Chosen, in `registries.py`. The hook still runs. Only what it files differently is replaced, and what cannot be fails the tasks whose code reaches that table |

It finds the dicts, lists and sets that the hooks of the user's own modules name, up to 2,047 entries. [A decorator's entries](bugs/decorated-class-is-in-no-registry.md) are searched for. It misses most registries of installed packages, and one in a closure. Instances among the values are not compared, except dataclasses.
A class that the call does not refer to does not travel, so it is in no registry of the task. The classes of `ctypes` and SQLAlchemy fail to load, with an error.

## Cost

Microseconds of one thread's time, the best of seven rounds, in three alternating runs on a loaded machine.

| function | pickling, before | after | loading, before | after |
| --- | --- | --- | --- | --- |
| empty | 9 to 13 | 8 | 8 to 14 | 9 to 14 |
| names a frozen dataclass | 148 to 163 | 149 to 235 | 96 to 103 | 114 to 159 |
| names a class of 200 methods and 200 constants | 1,221 to 1,338 | 776 to 1,374 | 818 to 987 | 552 to 955 |
| names an imported dict of 20 entries | 14 to 16 | 21 to 37 | 15 to 16 | 15 to 24 |

The last row is of the first design. Binding a name costs each task 25 µs for 20 entries. For 100,000 it costs 32 ms, beside 21 ms of unpickling, and 162 ms beside 116 if each entry is a list.
