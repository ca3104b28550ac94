# A name could steer an administrator's terminal

**How it showed.** `escapes-reach-the-terminal`: a submitter put escape sequences into a job's name and a task's id. `job list` and `job wait` passed them on,
and so could erase or forge lines.

**Cause.** Names, errors and logs were printed as they were.

**Fix.** What is printed for people, errors and the nodes' own logs spell out control characters, as `\u001b`. In a table or a report, a name's newline is spelt out too.
Data (`fs ls`, `fs get`, `task log`, `mail receive`, CSV) is treated so only if it goes straight to a terminal. A pipe or a file gets its bytes, and JSON keeps its meaning.

**Test.** `no_name_that_is_printed_for_people_can_steer_their_terminal` and `data_that_goes_straight_to_a_terminal_cannot_steer_it` in `output.rs`.

**Cost.** A program's colours show in `task log` only through a pipe, such as `| cat`.
