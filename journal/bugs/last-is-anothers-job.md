# A job named `last` became everybody's `last`

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A job named `last` became everybody's `last`.

**Cause.** A job of that name was preferred.

**Fix.** The client refuses the name, and passes over somebody else's job that has it.

**Test.** `steering::no_job_can_be_named_last`.

**Cost.** A script that names its job `last` must choose another name.
