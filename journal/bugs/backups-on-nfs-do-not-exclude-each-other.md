# Backups on two machines did not exclude each other on NFS

**Who found it.** A model that read the code and had not written it.

**How it showed.** By reading. No NFS server was tried. Two backups into one folder would delete each other's packs.

**Cause.** The lock was on the folder, and NFS keeps that to one machine. The file `lock` was used only if locking the folder failed.

**Fix.** A backup always locks both, and so does a restore if the file is there. The folder's lock still keeps out 0.2 on the same machine. A mount with `nolock` passes on no lock at all.

**Test.** `whole_backups::the_lock_on_a_backups_file_keeps_out_backups_and_restores`.

**Cost.** A backup fails on a file system that can lock no file.
