# A program deleted its own output

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A task was done, and its output and inputs were gone.

**Cause.** Deletions follow writes, and nothing compared them.

**Fix.** A line whose `deletes` is or holds one of its outputs is invalid.

**Test.** `programs::reuse::ownership::a_program_cannot_delete_its_own_output`. A second model reported the same as `program-deletes-its-own-output`.

**Cost.** None.
