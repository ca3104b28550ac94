# A resumed script's calls repeated the numbers of its first run

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A script with a seeded global generator was killed after 10 of 20 calls with ids, and resumed. Tasks 10 to 19 drew the numbers of tasks 0 to 9.

**Cause.** A call's stream followed from a count of the calls before it, and the calls that the job had already were not counted.

**Fix.** In a job with a name, a call with an id is labelled by the name and the id. Counting the skipped calls would fail if the script changes their order. The label also counts the program's executors of that name, since a loop may remove a job and use its name and ids again.

**Test.** `test_streams.py::test_a_resumed_script_draws_what_an_undisturbed_one_does`. It fails with the package and the binary from before the fix.

**Cost.** Such calls draw other numbers than in release 0.3, and repeat only under the same job name.
