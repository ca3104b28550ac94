# A parameter lost the type that its cast gave it

**How it showed.** By hand: `submitted_at >= $1::date and submitted_at < $1::date + 1` was refused, `1.6 < $1::int` took `1.5`, and `select $1::int + 1::int8, $1 << 31` shifted a `bigint`.

**Cause.** Since [a cast gives a parameter its type](parameter-with-two-types.md), whatever stood above the cast gave it another. And of two widths the larger was taken, also where that shows.

**Fix.** A parameter that has a type is cast, like any other value. Uses of two widths are refused in a query with `<<` or `to_hex`.

**Test.** Four cases in `a_parameter_has_one_type_in_all_its_uses`.

**Cost.** None but that refusal.
