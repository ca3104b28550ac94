# drain-gives-up-while-bytes-move

Over a slow link, `node drain` can fail with "nothing is moving" while bytes do move. The drain goes on. Run the command again, with a longer `--timeout`.

**Who found it.** A model that tested holders.

**How it showed.** [Its script](../../../checks/known/holders/drain-gives-up-while-bytes-move.py) has the steps. The bug breaks F11, C48 of [the promises](../../../checks/PROMISES.md). One run ended with:

    node drain failed after 92 MiB had been copied: error: volumes left to move: 21, and nothing is moving; see `tablestack status`; a volume needs another holder with room to go to

**Likely cause.** The command takes only a finished volume for progress.

**Not fixed.** No fix was tried.
