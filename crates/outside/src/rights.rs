//! A file that replaces another gives nobody a right that the other did not.

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

const ACL: &str = "system.posix_acl_access";
const NFS_ACL: &str = "system.nfs4_acl";
/// Linux's limit on an extended attribute.
const ACL_BYTES: usize = 64 << 10;

/// Gives `file` the owner, group, mode and ACL of the file at `old`, if there is one.
///
/// Only root can keep the owner. If the group or the ACL cannot be kept, the file is for its owner alone, but for what
/// everybody was allowed.
pub fn inherit(file: &File, old: &Path) -> io::Result<()> {
    let Ok(was) = old.metadata() else { return Ok(()) };
    let _ = fchown(file, Some(was.uid()), Some(was.gid())).or_else(|_| fchown(file, None, Some(was.gid())));
    // The folder may have given it an ACL.
    let _ = fremovexattr(file, ACL);
    let set_mode = |mode: u32| file.set_permissions(Permissions::from_mode(mode));
    let (mode, mut acl) = (was.mode() & 0o777, vec![0; ACL_BYTES]);
    let (has_group, mut has_acl) = (file.metadata()?.gid() == was.gid(), false);
    let for_all = mode & (mode >> 3) & 0o7;
    // Not every disk has modes.
    let _ = set_mode(if has_group { mode } else { mode & 0o700 | (for_all * 0o11) });
    for name in [ACL, NFS_ACL] {
        match getxattr(old, name, &mut acl[..]) {
            Ok(len) if has_group && fsetxattr(file, name, &acl[..len], XattrFlags::empty()).is_ok() => {}
            Err(Errno::NODATA | Errno::NOTSUP) => {}
            // NFS shows every file's mode as an ACL.
            _ => has_acl |= name == ACL,
        }
    }
    if has_acl { set_mode(mode & 0o700) } else { Ok(()) }
}
