# A `params` function was given `<TBD>` for `resources.tmpdir`

**Found by** a model that tested `97928c34`.

**How it showed.** A plain `shell` rule ran with what its `params` function had made of the placeholder.

**Cause.** The plugin noticed the placeholder only if it reached the command.

**Fix.** If a function takes `resources`, the params are worked out again with a real `tmpdir`. If they differ, the rule gets a Snakemake of its own. Such functions are now called twice.

**Test.** `test_a_params_function_sees_a_real_tmpdir` in the plugin's `test_defaults.py`. The script that showed the bug passes now.
