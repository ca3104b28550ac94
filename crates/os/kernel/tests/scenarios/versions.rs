//! A file stays the same file through its versions and moves, and no other is taken for it.

use crate::scenario::{Scenario, write};
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::unix::{Attributes, Special};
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

#[test]
fn a_mode_outlasts_versions_moves_and_watches_but_a_file_inherits_nothing_from_a_link() {
    let mut scenario = Scenario::new(1);
    let path = |text: &str| text.parse().unwrap();
    let mut run = |ops: &[FileOp], then_stat| {
        let ops = [ops, &[FileOp::Stat { path: path(then_stat) }]].concat();
        let answer = scenario.call(1, Transact { ops }).unwrap();
        codec::decode::<Vec<Option<Node>>>(&answer).unwrap().pop().flatten().unwrap()
    };
    let private = Attributes { mode: Some(0o700), ..Attributes::default() };
    let chmod = |name| FileOp::SetAttributes { path: path(name), attributes: private.into() };
    let rename = |from, to| FileOp::Rename { from: path(from), to: path(to), replace: false };

    let sign = FileOp::Sign { path: path("/d/a"), signature: 7, appends: None };
    let ops = [write("/d/a", false), chmod("/d/a"), write("/d/a", true), sign, rename("/d/a", "/d/b")];
    assert_eq!(run(&ops, "/d/b").attributes(), private);
    let ops = [chmod("/d"), rename("/d", "/e"), FileOp::Watch { path: path("/e") }, write("/e/c", false)];
    let directory = run(&ops, "/e");
    assert_eq!((directory.attributes(), directory.watch()), (private, None));
    assert!(directory.moved_at().is_some());

    let link = FileOp::MakeSpecial { path: path("/l"), special: Special::Link("e/b".into()).into() };
    let link = run(&[link, chmod("/l"), rename("/l", "/m")], "/m");
    let file = run(&[write("/m", true)], "/m");
    assert!(file.unix().is_none() && file.first_version() != link.first_version());
    assert!(link.into_bytes("/m").unwrap_err().to_string().contains("link to \"e/b\""));
}
