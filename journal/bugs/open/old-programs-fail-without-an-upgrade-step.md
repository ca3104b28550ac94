# old-programs-fail-without-an-upgrade-step

Some Python programs that ran on 0.2 now raise, such as one that removes a file inside a transaction, or multiplies a quotient from `query` by a float. The changelog has the steps.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/old-programs-fail-without-an-upgrade-step.py) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    these fail: ['get_with_compression: AttributeError', 'removal_in_a_transaction: Error', 'quotient_as_a_float: TypeError', 'memmap_that_is_only_read: ValueError']

**Likely cause.** These are new refusals and types, which came with the package's fixes and are meant.

**Not fixed.** The one plain bug among its cases, `get_file` with `compression`, is fixed.
