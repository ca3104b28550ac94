# store-takes-a-users-folders

A store whose `--data` folder has your own `logs/` or `checkpoints/` takes them for damaged ones of its own. It moves them into `damaged/`, where later damage replaces them. Give each store an empty folder.

**Who found it.** A model that tested the manual's promises.

**How it showed.** [Its script](../../../checks/known/operations/store-takes-a-users-folders.py) has the steps. The bug breaks C14 of [the promises](../../../checks/PROMISES.md). One run ended with:

    of the user's files, [] are deleted, and ['logs/train.log', 'logs/0/rank.log', 'checkpoints/best.pt', 'checkpoints/1/model.pt', 'checkpoints/500/model.pt'] are moved

**Likely cause.** A store does not ask whether anything in the folder is a store's. That the next setting aside deletes them is from reading.

**Not fixed.** No fix was tried.
