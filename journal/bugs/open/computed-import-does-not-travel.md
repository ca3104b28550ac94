# computed-import-does-not-travel

A function that imports one of your modules by a computed name gets `ModuleNotFoundError`, unless your program has imported it. Import it before you submit.

**Who found it.** A model that read the journal. The model that mended this area wrote the script.

**How it showed.** [Its script](../../../checks/known/python/computed-import-does-not-travel.py) has the steps. The bug breaks P18 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the task raised ModuleNotFoundError("No module named 'plugin_a'")

**Cause.** Only the modules that the program has imported, or names in an `import`, travel.

**Not fixed.** No fix was tried. The name is known only in the task, when the program may have ended. To send every file beside the script would send files with secrets that nobody meant to.
