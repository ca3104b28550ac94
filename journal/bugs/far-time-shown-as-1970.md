# A time far ahead was shown as 1970

**How it showed.** By hand: `touch -d @9000000000000` in a mount succeeded. `fs ls` then showed 1970, and SQL nothing.

**Cause.** The mount took any time that fits 63 bits of microseconds, and the tools' calendars end with the year 9999.

**Fix.** It refuses times from 9999 on with `EINVAL`, as it does those before 1970.

**Test.** `mount::sharing::a_time_is_refused_unless_every_tool_can_show_it`.

**Cost.** None.
