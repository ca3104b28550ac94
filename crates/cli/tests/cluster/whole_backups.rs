//! A backup that exits with 0 restores whole, and nothing of the old cluster gets into the restored one.

use crate::damage::{CONTENT, Spot};
use crate::driving::Background;
use crate::file_errors::Fault;
use crate::harness::*;
use crate::holders::{by_hand, with_file};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;
use tablestack_protocol::backup::LocatePlace;
use tablestack_protocol::codec::checksum;
use tablestack_protocol::content::BeginUpload;
use tablestack_protocol::volumes::{Located, Place, Site, Span};
use tablestack_protocol::{HolderId, PartitionId};

const TINY: [&str; 3] = ["--stores=1", "--partitions=1", "--workers=0"];

#[test]
fn a_backup_that_lacks_a_file_fails_and_keeps_the_earlier_one() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.put("/file", b"the earlier version");
    old.take_backup();
    let later = noise(1, 3000);
    old.run_with_input(&["fs", "put", "--force", "-", "/file"], &later).ok();
    assert!(Spot::find(&old, "store-1", CONTENT, &later[..64]).damage());
    old.run(&["backup", &old.path("backup")]).fails(1, "keeps its earlier backup");
    new.restore_from(&old).ok();
    assert_eq!(new.get("/file"), b"the earlier version");
}

#[test]
fn a_backup_after_the_folders_have_gone_back_keeps_no_undone_bytes() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    // All records that end in their own CRC have the same CRC.
    let record = |seed| [noise(seed, 2000), checksum(&noise(seed, 2000)).to_le_bytes().into()].concat();
    old.down().ok();
    old.copy_folder("store-1", "store-1.copy");
    for seed in [1, 2] {
        old.go_back_to_copy("store-1");
        old.heal();
        old.put("/file", &record(seed));
        old.take_backup();
        old.down().ok();
    }
    new.restore_from(&old).ok();
    assert!(new.get("/file") == record(2));
}

#[test]
fn a_block_that_moves_to_a_holder_which_has_denied_it_is_not_taken_for_lost() {
    let (cluster, bytes) = with_file(&["--stores=1", "--holders=1"]);
    cluster.await_closed_volumes();
    cluster.up_with(&["--add-holders=1"]).ok();
    let volume = cluster.csv("select volume from volumes")[0].parse().unwrap();
    let place =
        Place { volume, span: Span { offset: 0, len: bytes.len() as u32, checksum: checksum(&bytes) } };
    // It stands for the old holder, from which the reader is cut off until the move has ended.
    let cut_off = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = cut_off.local_addr().unwrap().to_string().into();
    cluster.with_client(async |client| {
        let old = client.read(volume.owner, LocatePlace(place)).await?.sites.remove(0);
        let holders = tablestack::survey::roll_call::list(&client, PartitionId::MAP).await?;
        let (holder, row) = holders.into_iter().find(|(_, row)| row.name == "holder-2").unwrap();
        let sites = vec![
            Site { holder, address: row.address, ..old.clone() },
            Site { holder: HolderId(u64::MAX >> 1), address, ..old },
        ];
        let mut drain = cluster.command(&["node", "drain", "holder-1"]);
        let mover = std::thread::spawn(move || {
            let _asked = cut_off.accept().unwrap();
            Outcome::of(&mut drain, &[]).ok();
        });
        let volumes = vec![(volume, sites.iter().map(|site| site.holder).collect())];
        assert!(client.read_place(place, &Located { volumes, sites, ..Located::default() }).await? == bytes);
        mover.join().unwrap();
        Ok(())
    });
}

#[test]
fn two_backups_exclude_each_other_where_a_folder_cannot_be_locked() {
    let cluster = Cluster::start(&TINY);
    cluster.take_backup();
    let fault = Fault { kinds: "lock", error: Errno::BADF, skip: 0, count: 1, pattern: "*/backup" };
    let back_up = || {
        Outcome::of(fault.afflict(&cluster, &mut cluster.command(&["backup", &cluster.path("backup")])), &[])
    };
    back_up().ok();
    let other = fs::File::open(cluster.path("backup/lock")).unwrap();
    other.lock().unwrap();
    back_up().fails(1, "another");
}

#[test]
fn a_store_whose_binary_has_been_replaced_still_starts_again_after_a_restore() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.put("/file", b"saved");
    old.take_backup();
    new.down().ok();
    let program = new.path("tablestack");
    Outcome::of(Command::new("cp").args([env!("CARGO_BIN_EXE_tablestack"), &program]), &[]).ok();
    let _store = Background::start(
        Command::new(&program).args(new.store_on(1, "store-1").get_args()).stderr(Stdio::null()),
    );
    new.await_health();
    fs::remove_file(program).unwrap();
    new.restore_from(&old).ok();
    assert_eq!(new.get("/file"), b"saved");
}

#[test]
fn the_old_clusters_holder_and_the_restored_cluster_refuse_each_other() {
    let (cluster, bytes) = with_file(&["--stores=1", "--holders=1"]);
    cluster.take_backup();
    // The new store has the old one's credentials and address, and the old holder runs on.
    cluster.wipe("store-1");
    cluster.bootstrap_on_new_machine(1, "store-1");
    let _store = cluster.start_store_on(1, "store-1");
    cluster.await_health();
    cluster.restore_from(&cluster).ok();
    let later = noise(2, 900_000);
    cluster.put("/later", &later);
    assert_eq!(cluster.csv("select holder from holders"), ["store-1"]);
    assert_eq!(cluster.copies_of(&later), ["store-1"]);
    if cluster.node("holder-1").pid.is_some_and(is_running) {
        cluster.kill(&["holder-1"]);
    }
    Outcome::of(&mut by_hand(&cluster, "holder-1.toml", "holder-1", "holder-1"), &[])
        .fails(1, "It is untouched");
    assert_eq!(cluster.copies_of(&bytes), ["store-1", "holder-1"]);
}

#[test]
fn a_backup_mends_a_damaged_manifest_unless_the_folder_is_another_clusters() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.put("/file", b"saved");
    old.take_backup();
    fs::write(old.path("backup/manifest"), noise(1, 100)).unwrap();
    new.run(&["backup", &old.path("backup")]).fails(1, "the backup is damaged");
    old.take_backup();
    new.restore_from(&old).ok();
    assert_eq!(new.get("/file"), b"saved");
}

#[test]
fn a_backup_of_a_newer_format_is_refused_before_the_cluster_is_closed() {
    let (newer, older) = (Cluster::start(&TINY), Cluster::recorded("format12/stopped"));
    newer.take_backup();
    older.heal();
    older.restore_from(&newer).fails(1, "upgrade the cluster first");
    older.put("/still-serves", b"");
}

/// The numbers of its uploads, files and jobs would name those of the backup.
#[test]
fn a_client_that_has_written_to_the_new_cluster_does_not_get_into_the_restored_one() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.put("/file", b"saved");
    old.take_backup();
    let (access, work, file) = (new.access("access.toml"), PartitionId(1), "/file".parse().unwrap());
    new.with_client(async |writer| {
        let idle = tablestack::global::connect(&access, DEADLINE).await?;
        writer.call(work, BeginUpload { size: 0 }).await?;
        new.restore_from(&old).ok();
        assert_eq!(idle.files().read(&file).await?, b"saved"[..]);
        let refused = writer.with_timeout(Duration::from_secs(3)).call(work, BeginUpload { size: 0 }).await;
        assert!(refused.unwrap_err().is_unavailable());
        Ok(())
    });
}

/// On NFS, that lock is all that one machine sees of another's.
#[test]
fn the_lock_on_a_backups_file_keeps_out_backups_and_restores() {
    let cluster = Cluster::start(&TINY);
    cluster.take_backup();
    let (folder, other) = (cluster.path("backup"), fs::File::create(cluster.path("backup/lock")).unwrap());
    other.lock_shared().unwrap();
    cluster.run(&["backup", &folder]).fails(1, "another backup or restore");
    cluster.run(&["restore", "--check", &folder]).ok();
    other.lock().unwrap();
    cluster.run(&["restore", "--check", &folder]).fails(1, "another backup or restore");
}

#[test]
fn a_backup_that_fills_its_disk_gives_the_room_back_and_keeps_the_earlier_one() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.put("/kept", &noise(1, 900_000));
    old.take_backup();
    let files = || files_under(old.path("backup/partitions").as_ref());
    let before = files();
    old.put("/scratch", &noise(2, 900_000));
    let fault = Fault { kinds: "rename", error: Errno::NOSPC, skip: 0, count: 9, pattern: "*manifest*" };
    Outcome::of(fault.afflict(&old, &mut old.command(&["backup", &old.path("backup")])), &[])
        .fails(1, "No space");
    assert_eq!(files(), before);
    new.restore_from(&old).ok();
    assert!(new.get("/kept") == noise(1, 900_000));
}

#[test]
fn a_backup_keeps_the_earlier_one_if_an_unsafe_recovery_has_left_files_without_their_bytes() {
    for size in [3000, 300_000] {
        let old = Cluster::start(&["--replicas=1", "--partitions=2", "--workers=0"]);
        let paths = Vec::from_iter((0..32).map(|number| format!("/{number}/file")));
        paths.iter().for_each(|path| old.put(path, &noise(1, size)));
        // Its bytes stay with partition 2, and its name goes to partition 1.
        let moved = old.csv("select path from blocks where partition_id = 2").remove(0);
        let target = old.csv("select path from blocks where partition_id = 1").remove(0) + "-moved";
        old.run(&["fs", "mv", &moved, &target]).ok();
        eventually("the name is at home", || {
            old.csv("select count(*) from sys.loans where name = 'file-moved'") == ["0"]
        });
        old.take_backup();
        old.wipe(&old.leader(2));
        old.up_with(&["--timeout=1"]);
        eventually("the loss is accepted", || old.abandon(&[]).code == Some(0));
        // A large file's holder may be another store, which serves it until it hears that the owner has lost the volume.
        eventually("the file is unreadable", || {
            let read = old.run(&["fs", "get", &target, "-"]);
            let is_intact = size > 3000 && read.code == Some(0) && read.stdout == noise(1, size);
            if !is_intact {
                read.fails(1, "damaged or missing");
            }
            !is_intact
        });
        old.run(&["backup", &old.path("backup")]).fails(1, "keeps its earlier backup");
        old.run(&["backup", &old.path("later")]).fails(1, "is not whole");
        let new = Cluster::start(&["--stores=1", "--partitions=2", "--workers=0"]);
        new.restore_from(&old).ok();
        assert!(new.get(&target) == noise(1, size));
        // The wiped store reports its own lost volumes only once its last process counts as silent.
        eventually("a backup is whole again", || {
            for path in old.csv("select distinct path from blocks where lost") {
                old.run(&["fs", "rm", &path]).ok();
            }
            old.run(&["backup", &old.path("later")]).code == Some(0)
        });
        // It cannot be told what else the recovery has lost.
        old.run(&["backup", &old.path("backup")]).fails(1, "has had an unsafe recovery");
    }
}

#[test]
fn a_quick_backup_mends_damaged_rows() {
    let (cluster, folder) = (Cluster::start(&TINY), "backup/partitions/1");
    cluster.put("/empty", b"");
    cluster.take_backup();
    for entry in fs::read_dir(cluster.path(folder)).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "pack") {
            fs::write(&path, noise(1, fs::metadata(&path).unwrap().len() as usize)).unwrap();
        }
    }
    cluster.run(&["restore", "--check", &cluster.path("backup")]).fails(1, "damaged");
    cluster.run(&["backup", "--quick", &cluster.path("backup")]).ok();
    cluster.run(&["restore", "--check", &cluster.path("backup")]).ok();
}

#[test]
fn a_restore_keeps_the_number_of_replicas_as_far_as_the_stores_go() {
    let shape = ["--stores=4", "--partitions=1", "--workers=0"];
    let (old, new, small) = (Cluster::start(&shape), Cluster::start(&shape), Cluster::start(&TINY));
    old.run(&["replicas", "set", "4", "--large-files=4"]).ok();
    old.put("/file", &noise(1, 300_000));
    old.take_backup();
    new.restore_from(&old).ok();
    new.run(&["node", "settle"]).ok();
    new.run(&["status"]).ok();
    assert_eq!(new.run(&["replicas", "show"]).ok().text(), old.run(&["replicas", "show"]).ok().text());
    assert_eq!(new.csv("select distinct copies from volumes"), ["4"]);
    let restored = small.restore_from(&old);
    assert!(restored.code == Some(0) && restored.stderr.contains("too few nodes"));
}

#[test]
fn a_restore_keeps_the_teams_of_both_clusters() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.run(&["team", "set", "vision", "--slots=1", "--directory=/vision"]).ok();
    old.take_backup();
    new.run(&["credentials", "issue", "submitter", "alice", "--team=vision"]).ok();
    new.run(&["team", "set", "speech", "--slots=7"]).ok();
    new.restore_from(&old).ok();
    let teams = "select team, max_slots, members from teams where max_slots > 0 order by team";
    assert_eq!(new.csv(teams), ["speech,7,0", "vision,1,1"]);
}

#[test]
fn a_restore_may_connect_before_the_new_cluster_has_formed() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY[1..]));
    old.put("/file", b"saved");
    old.take_backup();
    new.down().ok();
    (1..=3).for_each(|node| new.bootstrap_on_new_machine(node, &format!("new-{node}")));
    let _first = new.start_store_on(1, "new-1");
    // The command opens the manifest once it has connected, and waits at this pipe.
    let path = old.path("backup/manifest");
    let manifest = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    Outcome::of(Command::new("mkfifo").arg(&path), &[]).ok();
    let mut restore = new.command(&["restore", &old.path("backup")]);
    let restore = std::thread::spawn(move || Outcome::of(&mut restore, &[]));
    eventually("it has connected", || {
        let pipe =
            rustix::fs::open(&path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
        pipe.is_ok_and(|pipe| fs::File::from(pipe).write_all(&manifest).is_ok())
    });
    let _others = [new.start_store_on(2, "new-2"), new.start_store_on(3, "new-3")];
    restore.join().unwrap().ok();
    assert_eq!(new.get("/file"), b"saved");
}
