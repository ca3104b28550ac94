# TLS records stay with `rustls`

**Problem.** On its way in, each byte went from the socket to a buffer, to `rustls`'s deframer, to a vector of its record, and to the frame's buffer. On its way out each record was allocated.
These copies were 3% of the stores' samples in a night, as much as AES. And every handshake used P-384, though X25519 was listed first: this `rustls`'s server chooses by its own ranking.

**Options.** *The unbuffered API of `rustls`* saves one copy of four: it still moves each record's content into a vector. *kTLS* needs a module that not every machine has.
*Our own record layer*, on the interface that `rustls` offers for kTLS, leaves the handshake and all keys to `rustls` and the ciphers to `ring`. Only that was built.

**The loser** is that last one, `3db1587`, in 300 lines. A record is opened into the frame's buffer, and the cipher itself closes the gaps between records. Outgoing bytes are copied once.
On the wire it was TLS 1.3 as before. In the same commit our clients began to offer only X25519, and to prefer AES-128.

**Measured** on a shared machine, with nights of 600,000 tasks and 2,000 workers. One pair of runs each, so the figures are rough.

| µs a task | the stores' socket threads | workers |
| --- | --- | --- |
| paced, on `tmpfs`: before, and with the records and AES-128 | 32.8; 28.7 | 42.5; 39.3 |
| on the disk: before, and with X25519 too | 19.1; 15.9 | 29.5; 27.6 |

A night this short overstates the handshakes.

**Choice.** The cheaper exchange and cipher stay, and the record layer went again. These runs do not tell the three apart, but the copies that it saves were 3% of the stores' samples in all.
That does not pay for cryptographic code of our own, on which every promise of security would rest.

**A wrong guess.** We expected more from the copies. Most of a copy's time is the first touch of memory that another core has written, and whoever comes next pays that instead.
