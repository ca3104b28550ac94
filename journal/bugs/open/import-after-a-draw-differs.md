# import-after-a-draw-differs

What a module draws from `random` as it is imported can differ between tasks, though another module has seeded it. That takes a function that imports it after drawing about 20,000 numbers, or while another thread runs. Import it first.

**Who found it.** A model that read the journal. The model that mended this area wrote the script.

**How it showed.** [Its script](../../../checks/known/python/import-after-a-draw-differs.py) has the steps. The bug breaks P32 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the constants are {0.27427943895446594, 0.23187166171598184}

**Cause.** An import gets [the state that earlier imports left](../seeded-module-constant-differs-between-tasks.md), unless the function has seeded the generator. A generator does not say whether it was seeded or drawn from.

**Fixed in part.** One draw used to be enough. The interpreter now replays the first 64 blocks of the function's stream, and finds the state among them. Test: `a_functions_draws_do_not_change_what_a_later_import_draws`.

**Not fixed.** A longer replay would slow each import of a function that has seeded. To lend the state always would overrule a function's own seed, and to lend it beside a thread gave that thread the seeded numbers.
