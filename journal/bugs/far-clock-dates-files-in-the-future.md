# A clock that had once been far ahead dated every new file in the future

**How it showed.** The stores ran once with wall clocks 200,000 s ahead. After those were put right, `make` on the mount kept a result whose local source had been edited.

**Cause.** One clock both ordered events and dated files, and it never goes back. [The brake](clock-stays-ahead.md) takes eight hours over a lead of one, and keeps a lead of over a day.

**Fix.** A stamp also has the clock's lead over the wall clocks, and a file's date is the time less that lead. The lead is zero until it exceeds a second, so ordinary dates keep the clock's strict order.
A file that is saved under a lead records it, since the mount orders saves by the clock. A store sets the date back at once if its own wall clock agrees with the others, and otherwise only after two seconds, since late readings look like a lead.

| option | why not |
| --- | --- |
| Brake harder | Even a clock that stands still needs a day to lose a day |
| Subtract the present lead when a date is shown | Old files' dates, and those that tools have set, would move |
| Let each writer date its files | An output could look older than its input whenever two workers' clocks differ |
| Always date by the wall clocks | So it could whenever two stores' clocks differ |

**Cost.** A byte in each stamp. Under a lead, each new file's row has a revision, and two stores' dates can differ by the delay of a message or the skew of their wall clocks, whichever is less.
The times of tasks and events, and `now()` in SQL, are still the clock's, and `status` warns of that. Files that were saved while the wall clocks were wrong keep their dates, as on any file server.

**Test.** `mount/dates.rs` among the cluster tests, and the last two in `clock/tests.rs`.
