# A store's own port took TLS 1.2

**How it showed.** `store-takes-tls-1-2`: a client that offered only 1.2 got in, though the manual says 1.3. In 1.2 its certificate crosses the network in the clear.

**Cause.** The port had the library's default versions, and another dependency switches 1.2 on.

**Fix.** It names 1.3 alone. The ports for SQL and HTTP still take 1.2, for other people's clients, and nothing is promised of their version.

**Test.** `a_store_turns_away_tls_1_2` in `net/src/tls.rs`.

**Cost.** None: our clients have always chosen 1.3.
