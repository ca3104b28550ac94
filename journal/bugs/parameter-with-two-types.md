# A parameter had another type in each of its uses

**How it showed.** By hand: `select $1::float8, $1 / 2` with `'5'` gave 2 where PostgreSQL gives 2.5. A `char` parameter kept the trailing spaces that PostgreSQL ignores.

**Cause.** PostgreSQL gives a parameter that has no type the type of its first use. We took no type from a cast, and where the uses disagreed put in a string, which each read in its own way.

**Fix.** A cast gives a parameter its type. Uses that disagree by more than the width of an integer are refused with `0A000`. A `char` that ends in a space is refused.

**Test.** `a_parameter_has_one_type_in_all_its_uses`.

**Cost.** `$1::int` is now described to a driver as an integer, as by PostgreSQL, and no longer as text.
