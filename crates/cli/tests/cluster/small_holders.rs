//! Restores onto a holder whose disk is really small.

use crate::driving::Background;
use crate::full_disks::{can_mount, in_namespaces};
use crate::harness::*;
use crate::holders::by_hand;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::Stdio;
use tablestack_backup::Progress;
use tablestack_net::Connector;
use tokio::runtime::Handle;

const TINY: [&str; 3] = ["--stores=1", "--partitions=2", "--workers=0"];
const FILES: u64 = 6;

fn file(number: u64) -> (String, Vec<u8>) {
    (format!("/{number}/file"), noise(number, 3 << 20))
}

fn backed_up() -> Cluster {
    let old = Cluster::start(&TINY);
    (0..FILES).map(file).for_each(|(path, bytes)| old.put(&path, &bytes));
    old.take_backup();
    old.down().ok();
    old
}

fn with_holder_of(mib: usize) -> (Cluster, Background) {
    let cluster = Cluster::start(&[&TINY[..], &["--holders=1"]].concat());
    cluster.kill(&["holder-1"]);
    cluster.copy_folder("holder-1", "small");
    let holder = by_hand(&cluster, "holder-1.toml", "holder-1", "small");
    let script =
        format!(r#"mount -t tmpfs -o size={mib}m none small && cp -a holder-1/. small && exec "$0" "$@""#);
    let mut command = in_namespaces(&script);
    command.arg(holder.get_program()).args(holder.get_args()).current_dir(cluster.path(""));
    let holder = Background::start(command.stderr(Stdio::null()));
    let small = format!("select holder from holders where disk_bytes between 1 and {}", mib << 20);
    eventually("it has been heard", || cluster.csv(&small) == ["holder-1"]);
    cluster.await_health();
    (cluster, holder)
}

fn assert_whole(cluster: &Cluster) {
    cluster.await_health();
    assert!((0..FILES).map(file).all(|(path, bytes)| cluster.get(&path) == bytes));
}

#[test]
fn a_restore_gives_a_small_holder_only_what_fits() {
    if can_mount() {
        let (old, (new, _holder)) = (backed_up(), with_holder_of(11));
        new.restore_from(&old).ok();
        assert_whole(&new);
    }
}

struct EndsBeforeCommit;

impl Progress for EndsBeforeCommit {
    fn begin(&self, doing: &'static str, _: Option<u64>) {
        if doing == "starting the restored cluster" {
            resume_unwind(Box::new(()));
        }
    }

    fn advance(&self, _: u64) {}
}

#[test]
fn a_restore_that_has_taken_most_of_the_room_can_be_repeated() {
    if !can_mount() {
        return;
    }
    let (old, (new, _holder)) = (backed_up(), with_holder_of(20));
    new.with_client(async |client| {
        let connector = Connector::new(&new.access("access.toml"))?;
        let cluster =
            tablestack_backup::Cluster { driver: (*client).clone(), connector, runtime: Handle::current() };
        let folder = old.path("backup");
        let restore = || tablestack_backup::restore(&cluster, folder.as_ref(), &[].into(), &EndsBeforeCommit);
        tokio::task::block_in_place(|| catch_unwind(AssertUnwindSafe(restore))).unwrap_err();
        Ok(())
    });
    new.restore_from(&old).ok();
    assert_whole(&new);
}
