# second-executor-changes-the-firsts-code

After you edit a module, opening another executor switches a running one to the new code too, so one job runs two versions.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/second-executor-changes-the-firsts-code.py) has the steps. The bug breaks P18, P6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    one executor's calls ran the versions [1, 22], and the program itself runs 1

**Likely cause.** All executors of a program share one bundle of sources. It came with the package's fixes.

**Not fixed.** No fix was tried.
