# A hole passed for a value that has the CRC-32 of zeros

**How it showed.** By reading, and then in the test below. A store whose disk had zeros in place of such a file was content, and handed the zeros on.
One value in 2^32 is like that by chance, and anybody can make one.

**Cause.** What a blob log lacks reads as zeros, and only the checksum tells that from the value.

**Fix.** Only zeros may have the checksum of zeros. Other bytes with that CRC get its inverse, from the client, the leader and the log alike.
Asking the file system for holes would not do: a backup, or a file system that compresses, turns real zeros into holes, and a bad sector is none.

**Test.** `lost_bytes::a_hole_does_not_pass_for_bytes_that_have_the_crc_of_zeros`, and a unit test in `wire/src/content.rs`.

**Cost.** Under a microsecond for each value. The column `checksum` differs from the CRC-32 for such values. One that was saved under format 8 is read as before,
and keeps its weakness until it is written anew: its row is the same as that of real zeros.

**Limit.** A CRC is linear. So a hole over just a *part* of a value, or over one of an entry's blobs, still goes unseen if that part has the CRC of as many zeros. By chance that is one hole in 2^32,
as for any other damage. On purpose, a writer can do it only to her own bytes. Ending it takes a cryptographic hash in every row.
