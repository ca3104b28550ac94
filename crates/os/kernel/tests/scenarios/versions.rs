//! A file stays the same file through its versions and moves, and no other is taken for it.

use crate::scenario::{Scenario, write};
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::{Time, codec};

#[test]
fn a_file_is_expected_by_its_first_version_and_only_until_a_deadline() {
    let mut scenario = Scenario::new(1);
    let path = |text: &str| text.parse().unwrap();
    let mut run = |ops: &[FileOp]| scenario.call(1, Transact { ops: ops.into() });
    let made = run(&[write("/a", false), FileOp::Stat { path: path("/a") }]).unwrap();
    let first = codec::decode::<Vec<Option<Node>>>(&made).unwrap().remove(0).unwrap().inode;
    let expect = |name, until| FileOp::ExpectFile { path: path(name), first, until, unedited_since: None };
    let for_ever = Time(u64::MAX);

    let rename = FileOp::Rename { from: path("/a"), to: path("/b"), replace: false };
    run(&[
        write("/a", true),
        FileOp::Sign { path: path("/a"), signature: 7, appends: None },
        write("/a", true),
    ])
    .unwrap();
    run(&[expect("/a", for_ever), rename, write("/a", true), expect("/b", for_ever)]).unwrap();
    assert!(run(&[expect("/a", for_ever)]).is_err());
    assert!(run(&[expect("/b", Time(0))]).is_err());
}
