# A stopped reader on its holder's machine is never cut off

**Found by** a model that tested the local socket.

**How it showed.** 30 stopped readers kept their sockets and their answers, and the holder closed 51 other connections of that credential.

**Cause.** TCP ends a connection whose other end has taken nothing for 10 s. The Unix socket that replaced it within a machine has no such limit.

**Fix.** A local connection has the same limit.

**Test.** `a_local_connection_ends_when_its_reader_has_stopped` in `crates/db/net/src/stream.rs`.
