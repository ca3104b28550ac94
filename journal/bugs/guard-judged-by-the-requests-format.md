# The guard judged a request by the request's own format

**Found by** a model that ran the tests.

**How it showed.** The tests of rescued directories and of a full team failed as soon as their rules waited for format 15.

**Cause.** The rules ask `Format::in_force()`. While a request is decoded that is the request's format, which is 12 unless it has a newer field.

**Fix.** The guard, and a query's viewer, put the map's format in force.

**Test.** `roles::directories::a_rescued_directory_is_closed_while_any_team_has_a_directory` and `a_team_at_its_ceiling_on_bytes_is_told_so_and_can_delete` both failed without it. No release had the bug.
