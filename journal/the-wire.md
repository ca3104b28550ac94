# What a byte and a frame cost between two processes

**Problem.** On 24 virtual machines a task of 750 kB cost 46 packets, nearly half of them pure acknowledgements. The network's tunnel took 30% of each machine, and half of all TCP bytes went through TLS to the machine's own holder.
A store, which sends only small frames, spent 135 µs in the tunnel for each packet that it sent and received. A full packet of 60 kB costs about twice that.

**The roofline.** A task sends 1.25 to 1.6 times its bytes, which is 16 to 21 full packets. Each request adds a short packet, an acknowledgement, an answer and its acknowledgement.
A byte for another machine must be copied once to be encrypted, and once by the kernel at each end. A byte for the own holder needs one copy, and no cipher.

The figures below are from `bench/wire-bytes` with 7 machines, 5,000 tasks and an MTU of 60,000. The host had a load near 100, and CPU times of the same build differed by two to one, so these are counts and shares of a profile.

## Full segments

`rustls` took 64 or 256 KiB for one system call, and each call ended in a short packet. A frame's head left with 64 KiB of its block, which is a full packet and a short one.
Now a write that may take several calls corks the socket until it is flushed.

| | before | corked |
| --- | --- | --- |
| packets a task, on three seeds | 50.5; 48.0; 50.7 | 40.5; 37.3; 41.0 |
| one machine's short packets of 2 kB or more: to holders; from them | 14,271; 5,239 | 6,298; 1,245 |

## Cargo, and the local socket

Blocks [travel behind their frame](../crates/db/net/src/cargo.rs), from where they lie to a page of their own, and the frame's checksum leaves them out. A holder checks every block that it is sent, and a reader every block that it gets.
Deriving the frame's checksum from the blocks' was the other option. It saves only the sender's pass, and turns a block with a wrong checksum from a refusal into a broken connection.

A connection to a holder on the same machine [moves to a Unix socket](../crates/db/net/src/local.rs) after its TLS handshake.

| samples of holders and workers, in ms for 5,000 tasks | before | after | owed to |
| --- | --- | --- | --- |
| sockets in the kernel | 8,225 | 6,948 | the local socket and the cork |
| AES | 2,861 | 1,953 | the local socket |
| checksums | 1,558 | 747 | cargo |
| `memmove` | 1,852 | 1,533 | both |
| the tasks' own hashing, which has not changed | 1,270 | 1,349 | |

That is a quarter less, in one pair of profiles. Three other ways to the own holder were weighed, and not built:

- *The handshake over a Unix socket with a known name.* Whoever takes the name first can pass the handshake on to another holder, and then read and write the plain frames. So the name and two passwords are derived from a TLS session that exists already.
- *Plain TCP over loopback.* Any process with the right to capture packets could read it.
- *Shared memory, or `vmsplice`.* The Unix socket costs 0.33 ms a task, of which these could save about 0.2. One needs unsafe code, and with the other a block must not be freed until the holder has read it.

Stores keep to TLS even on one machine, so that a night on one machine still pays for what a real one does.

## Trains

Linux acknowledges every second segment, unless unread bytes have narrowed the window, and again when the reader takes more than a segment. [A script](spikes/acknowledgements.patch) sent frames over a link of 2 to 3.5 Gbit/s and answered each.

| acknowledgements a frame | 60 to 700 kB, 5 ms apart | 100 to 600 kB, 200 ms apart, answered late |
| --- | --- | --- |
| read as they come | 3.2 | |
| read the head, and then wait for the rest | 1.7 | |
| the same with a fixed receive buffer, with Cubic, or with `TCP_QUICKACK` off | no better | |
| read nothing while the unread bytes are whole segments | 1.0 | 5.9 |
| the same, with `TCP_QUICKACK` off | 1.0 | 1.4 |

The last is [what a holder's connections do](../crates/db/net/src/trains.rs), on IPv4 with an MTU of 32 KiB or more. In the job, with batches and links of 3 Gbit/s, a data segment now costs 0.17 acknowledgements, for 0.39.
One reader of 300 MiB took as long as before, in eight alternating runs: a median of 0.59 s for both at 4 Gbit/s, and 0.17 s without a limit.
With ordinary packets it is off. The network card's offloads merge those, and a sender's first window is a few kilobytes, so each silence would cost a round of slow start.

On the 24 virtual machines the gain was much smaller, since a reader there is often late anyway. Beyond the packets that its bytes would fill, a task cost 9.0 with trains, and 10.1 to 10.4 in three builds without.
These are single runs of builds that differ in other ways too, and the tunnel's CPU time for a byte showed no difference. So trains are worth about one packet of 31 there.

Links between stores carry frames one way, so TCP never learns to wait with an acknowledgement. With `TCP_QUICKACK` off, the script's small frames cost 0.5 acknowledgements each, for 1.0.

## Wrong guesses

- *Memory is given back and touched again.* It is not: `madvise` had 11 samples in 45,000, and page faults 8,800. They are the first growth of each process, in huge pages: 280 MB for a holder with its 36 threads, and 450 MB for a worker with a cache of 256.
  On the virtual machines it was 2% of the cores. The holder's peak halved when its disk threads stopped allocating. The allocator's settings stay.
- *`SO_RCVLOWAT` would save acknowledgements with the wake-ups.* By the kernel's source, it makes TCP acknowledge at once while the mark is not reached. It was not tried.
- *The unbuffered interface of `rustls` saves its copies.* It still moves each record into a vector. [A record layer of our own](tls-records.md) would save two copies of bytes that are in the cache, about 2% of a machine, and stays out.

## What is left

Each request still costs three small packets and a short one. The stores' remaining acknowledgements would go if two stores' links were one connection. The rest of the tunnel's cost is by the byte.
