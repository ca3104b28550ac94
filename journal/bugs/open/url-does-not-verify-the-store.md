# url-does-not-verify-the-store

With the URL of `sql --url`, asyncpg does not verify the store, and nor does node-postgres without `enableChannelBinding`. Whoever can intercept the connection gets the password, and can forge answers. Use those drivers only on a network that you trust.

**Who found it.** A model that tested SQL's drivers, by reading the manual.

**How it showed.** [Its script](../../../checks/known/sql/url-does-not-verify-the-store.py) has the steps. The bug breaks S5 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the mock was given the password

**Likely cause.** The URL names no authority. It proves the store's identity only by channel binding, which asyncpg lacks. A fix would put the authority's certificate into a file, and name that in the URL.

**Not fixed.** No fix was tried.
