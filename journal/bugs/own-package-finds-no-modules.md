# An own package listed no modules on a worker without its folder

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** `pkgutil.iter_modules(__path__)` found none, so a function applied no filter.

**Cause.** The package had the submitter's folder for its path, and nothing listed the bundle.

**Fix.** The bundle carries each package's listing, and a finder for its folders gives that. If a module imports `pkgutil`, all of its package travels. A listed module that has not travelled fails to import.

**Test.** `python/tests/test_like_a_pool.py`: `a_package_lists_its_modules_on_a_worker_that_lacks_its_folder`.
