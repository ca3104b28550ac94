# A `WHERE` with 25 conditions joined by `OR` failed

**How it showed.** With "failed to decode Protobuf message". So did any expression that was nested some 50 deep. With 150 conditions the session ended before the query was planned.

**Cause.** A store decodes nothing that is nested over 100 deep. And each `OR` was hidden from the optimizer in a call of its own, which doubled the depth.

**Fix.** A chain is hidden as a whole, and what is nested too deeply is not sent to the stores.

**Test.** Two queries in `relational/everyday.sql`, which fail without it.

**Cost.** For an expression that is over 24 deep, the rows travel to the session.
