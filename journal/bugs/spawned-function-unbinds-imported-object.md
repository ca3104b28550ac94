# A spawned function had a stale copy of an imported object

**Found by** a model that tested the Python package.

**How it showed.** After `from helpers import GENES, load`, a function loaded more genes and spawned itself. The children counted none of their own.

**Cause.** The parent sends the object as it has become, and the child took that for a change of the program's.

**Fix.** A copy that equals the module's object as it now is gets bound too. In an interpreter whose object differs, a child that changes either [fails](imported-object-may-be-two.md). To bind it whatever it holds would silently drop what a parent has set for its child.

**Test.** `test_a_spawned_function_has_the_imported_object_that_its_parent_has_changed`.
