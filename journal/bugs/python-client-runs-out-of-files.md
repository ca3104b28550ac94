# A Python client ran out of files

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** With `ulimit -n` at 1024, a program read 1,200 shards from as many holders. After about 1,010 its own `open` failed.

**Cause.** Only a worker bounded its connections. Any other client kept one to each holder that it had used within 20 s.

**Fix.** Every other client keeps at most a sixteenth of its limit in idle connections to holders.

**Test.** `a_client_keeps_few_idle_connections_to_holders`, in the driver. The code before the fix closes none of its hundred connections.

**Cost.** Such a program shakes hands again with holders that it has not used lately. The command line raises its limit, and so hardly ever does.
