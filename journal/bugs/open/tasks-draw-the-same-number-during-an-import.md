# tasks-draw-the-same-number-during-an-import

Tasks that draw random numbers while another of their threads imports a module can all draw the same ones.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/tasks-draw-the-same-number-during-an-import.py) has the steps. The bug breaks P15 of [the promises](../../../checks/PROMISES.md). One run ended with:

    four tasks drew [0.8444218515250481, 0.8444218515250481, 0.8444218515250481, 0.8444218515250481]

**Likely cause.** The seeded state for imports is lent to all threads. It came with the package's fixes.

**Not fixed.** No fix was tried.
