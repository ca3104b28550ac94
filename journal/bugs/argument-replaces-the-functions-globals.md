# Code among a call's arguments brought second copies of its module's objects

**Who found it.** A model that tested the Python package, and had not written it.

**How it showed.** If an argument's method used a global that the function used too, `limit is MISSING` was false for the default `limit=MISSING`. That was new since 0.2.
And with `MODEL = CONFIG["model"]`, the method did not see what the function had set in `CONFIG`: [1, 1, 1], where a pool gives [5, 6, 7].

**Cause.** [The function and its arguments share their module's globals](function-and-argument-have-separate-globals.md), but not the values, since an argument must be a copy even if it is a global.
The arguments' pickle had data and code in one, so the code's globals were copies too, and overwrote the function's.

**Fix.** The functions and classes that a pool would send by name, and the globals of lambdas, go into a pickle of their own, which knows every object of the function's (`ModuleState`). The arguments refer to that. A closure stays with the arguments.

**Test.** `test_like_a_pool.py`: `the_code_among_the_arguments_shares_its_modules_objects_with_the_function`.

**Cost.** A call whose arguments bring code that its function lacks copies the function's whole memo. Objects that all such calls share through that code's globals are stored once only if the code is the same.
