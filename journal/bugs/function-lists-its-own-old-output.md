# A function listed its own old output

**Who found it.** A model that tested `--reuse`.

**How it showed.** A function counted the names in a folder, and wrote the number there. Under `reuse=True` it counted 2, where a fresh run counts 1.

**Cause.** The commit overlooks the names that a function writes, and nothing hid them from its listings.

**Fix.** The worker fails a function whose listing has shown an earlier job's file that it then writes, or a folder with only such files. A listing after the write is right, and so is clearing a folder.

| other option | why not |
| --- | --- |
| Hide the function's old outputs | They are not known before it runs, and Python makes up its id anew |
| Hide all earlier jobs' outputs | A forgotten `given` would give a wrong answer in silence |
| Run it again with those names hidden | It needs no refusal, but every such function would run twice. It was not built |

**Cost.** A function that lists a folder, ignores its own output there and writes that again needs `given`.

**Asking whether the output exists.** The function is told that it does. Two cases follow:

- It skips its work. It was then done with the stale output, if it waited for no task or had asked for a folder. Now it fails and names the path: [no function is a first task](reuse-takes-a-waited-for-task-for-a-first.md), and a folder that is looked up counts like one that is listed.
- It writes the output again. That stays allowed, since libraries ask before they write. A process pool on a local disk gives the same answer and the same file.

Answering "no" was considered, and not built. A function that clears its old folder if that exists would then leave old parts in it, and a listing would contradict the answer.
A function that only makes a folder for others should use `makedirs(exist_ok=True)`, which learns nothing and is never refused.

**Test.** `test_a_function_is_not_done_with_a_listing_of_its_own_old_output`, and the tests beside it.
