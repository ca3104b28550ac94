//! Bugs that need a whole cluster, and that seeds have found, as scripted tests that need no luck.

mod backups;
mod crowds;
mod exports;
mod holders;
mod locality;
mod mail;
mod needs;
mod pretence;
mod reassignment;
mod shares;
mod sickness;
mod slots;
mod stripes;
mod uploads;

use crate::sim::{Sim, os};
use crate::workers::Workers;
use crate::workloads::crowd::passing_names;
use crate::{Climate, Scenario, simulate};
use futures::TryStreamExt;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::files::{Unreadable, WriteOptions};
use tablestack_client::submit::{Pace, submit};
use tablestack_client::{Client, Error};
use tablestack_engine::Database;
use tablestack_protocol::admin::{AddStore, SetStoreState};
use tablestack_protocol::cluster::{PartitionKind, Resource, Store, StoreState};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::limits::{BEAT, BLOCK_BYTES, MAX_BLOB_CONTENT_BYTES, MAX_LOSSES, MAX_MESSAGE_BYTES};
use tablestack_protocol::{NodeId, PartitionId, Path, Refusal};
use tablestack_replica::{Config, Shortage};
use tablestack_sim_core::faults::{Workers as _, await_bootstrap};
use tablestack_sim_core::world::{Endpoint, World};
use tokio::time::sleep;

fn tell(story: impl AsyncFnOnce(&Arc<Sim>, Client)) {
    tell_with(|scenario| scenario, story);
}

pub fn tell_with(change: impl FnOnce(Scenario) -> Scenario, story: impl AsyncFnOnce(&Arc<Sim>, Client)) {
    let scenario = change(Scenario {
        work_partitions: 1,
        workers: vec![(1, 16); 3],
        stores: 3,
        replicas: 3,
        holders: 0,
        config: Config::default(),
        ..Scenario::draw(0)
    });
    let outcome = simulate(&scenario, false, async |sim| {
        await_bootstrap(sim).await;
        story(sim, sim.connect(sim.new_process(), Duration::from_secs(5)).await).await
    });
    assert_eq!(outcome.violation, None);
}

fn stores(sim: &Sim) -> Vec<Endpoint> {
    sim.world().stores.keys().copied().map(Endpoint::Store).collect()
}

fn processes(sim: &Sim) -> Vec<Endpoint> {
    sim.world().network.processes().collect()
}

fn links(from: &[Endpoint], to: &[Endpoint]) -> Vec<(Endpoint, Endpoint)> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}

pub fn with_tcp(scenario: Scenario) -> Scenario {
    Scenario { climate: Climate::Failovers, latency_ms: 1, sync_ms: 2, ..scenario }
}

/// The store's connections end with it, and nobody is told.
async fn cut_power(sim: &Sim, node: NodeId, time: Duration) {
    let here = Endpoint::Store(node);
    let others = stores(sim).into_iter().chain(processes(sim));
    let pairs: Vec<_> = others.flat_map(|other| [(here, other), (other, here)]).collect();
    sim.world().crash(node, false);
    sim.world().network.cut(&pairs);
    sleep(time).await;
    sim.world().network.mend(&pairs);
    sim.world().restart(node);
}

/// One full holder is passed over, so this fills or frees all of them.
fn set_room(sim: &Sim, has_room: bool) {
    sim.world().holders.values_mut().for_each(|holder| holder.is_full = !has_room);
}

/// Returns when the owners have heard of the new size.
async fn shrink_disks(sim: &Sim, bytes: u64) {
    sim.world().holders.values_mut().for_each(|holder| holder.disk_bytes = bytes);
    sleep(2 * BEAT).await;
}

/// Waits until the holders have synced all the copies of so many blocks.
async fn await_blocks(sim: &Sim, count: usize) {
    let all =
        |world: &World| world.serving_holders().map(|it| world.volumes(it).synced_bytes()).sum::<usize>();
    while all(&sim.world()) < count * BLOCK_BYTES * sim.setup.replicas {
        sleep(Duration::from_millis(1)).await;
    }
}

fn first_of(client: &Client, kind: PartitionKind) -> PartitionId {
    client.map().of_kind(kind).next().unwrap()
}

/// Writes a file of five bytes.
async fn write_file(client: &Client, name: &str) -> Path {
    let path = name.parse().unwrap();
    client.files().write(&path, &b"bytes"[..], WriteOptions::default()).await.unwrap();
    path
}

#[test]
fn a_read_that_cannot_tell_why_its_bytes_are_gone_blames_the_outage() {
    tell(async |sim, client| {
        let (files, path) = (client.files(), write_file(&client, "/file").await);
        let file = files.open(&path).await.unwrap();
        files.delete(&path, false).await.unwrap();
        sleep(Duration::from_secs(10)).await;

        let pairs = links(&stores(sim), &stores(sim));
        sim.world().network.cut(&pairs);
        let error = file.read(0..5).await.unwrap_err();
        assert!(matches!(error, Error::Unavailable { .. }), "{error}");
    });
}

#[test]
fn a_file_that_is_deleted_under_a_reader_is_called_so_though_a_store_is_down() {
    tell(async |sim, client| {
        let (files, path) = (client.files(), write_file(&client, "/file").await);
        let file = files.open(&path).await.unwrap();
        files.delete(&path, false).await.unwrap();
        sim.world().crash(NodeId(3), true);
        sleep(Duration::from_secs(15)).await;
        let error = file.read(0..5).await.unwrap_err();
        assert!(error.is(Unreadable::Changed(path)), "{error}");
    });
}

#[test]
fn a_read_waits_out_an_outage_of_its_path_to_learn_that_its_file_was_deleted() {
    let apart = |scenario| Scenario { replicas: 1, holders: 1, ..with_tcp(scenario) };
    tell_with(apart, async |sim, client| {
        let (client, path) = (client.with_timeout(Duration::from_secs(60)), "/file".parse().unwrap());
        client.files().write(&path, &vec![1; 100_000][..], WriteOptions::default()).await.unwrap();
        let file = client.files().open(&path).await.unwrap();
        client.files().delete(&path, false).await.unwrap();
        sleep(Duration::from_secs(10)).await;

        let home = client.map().partitions[&first_of(&client, PartitionKind::Work)].replicas[0];
        let pairs = links(&processes(sim), &[Endpoint::Store(home)]);
        let outage = async {
            sim.world().network.cut(&pairs);
            sleep(Duration::from_secs(10)).await;
            sim.world().network.mend(&pairs);
        };
        let ((), read) = tokio::join!(biased; outage, file.read(0..5));
        let error = read.unwrap_err();
        assert!(error.is(Unreadable::Changed(path)), "{error}");
    });
}

#[test]
fn a_tasks_upload_waits_for_a_full_disk_and_the_task_runs_once() {
    tell(async |sim, client| {
        let _workers = Workers::start(sim);
        let line = br#"{"id":"t","sim":{"sleep_ms":5000,"writes":[{"path":"/out","bytes":100000}]}}"#;
        let job = submit(&client, "job", &line[..], Pace::default()).await.unwrap();
        let shortage = Shortage { severe: false, of: Resource::Disk, node: NodeId(3) };
        sim.world().set_shortage(shortage.node, Some(shortage));
        sleep(Duration::from_secs(60)).await;
        assert!(client.files().stat(&"/out".parse().unwrap()).await.is_err());
        sim.world().set_shortage(shortage.node, None);
        client.jobs().wait(&job, |_| {}).await.unwrap();
        assert_eq!(client.jobs().explain(&job, "t").await.unwrap().explanation.task.attempts, 1);
    });
}

#[test]
fn a_large_upload_waits_for_a_disk_that_fills_on_the_way_but_not_for_ever() {
    // The upload will hold 18 MiB: over a quarter of the smaller disks, and a tenth of the larger.
    for (mib, wait, succeeds) in [(64, 40, true), (64, 100, false), (180, 200, true), (180, 400, false)] {
        tell(async |sim, client| {
            shrink_disks(sim, mib << 20).await;
            let client = client.with_timeout(Duration::from_secs(15));
            let uploads =
                tablestack_client::content::Uploads::new(&client, first_of(&client, PartitionKind::Work));
            let uploads = uploads.waiting_for_room(16 << 20);
            let (fill, is_full) = tokio::sync::watch::channel(false);
            let block = async |number| {
                is_full.clone().wait_for(|&is_full| is_full || number < 18).await.unwrap();
                Ok(vec![7; BLOCK_BYTES].into())
            };
            let blocks = futures::StreamExt::then(futures::stream::iter(0..48), block);
            // Its size is unknown, so it reserves nothing.
            let write = async move { uploads.write(blocks, None, 16).await };
            let (written, kept) = tokio::join!(biased; write, async {
                await_blocks(sim, 18).await;
                set_room(sim, false);
                fill.send_replace(true);
                sleep(Duration::from_secs(wait)).await;
                set_room(sim, true);
                let world = sim.world();
                world.serving_holders().any(|it| world.volumes(it).bytes() > 0)
            });
            assert!(matches!(written, Ok(_) | Err(Error::Refused(Refusal::Full(_)))), "{written:?}");
            assert_eq!(written.is_ok(), succeeds);
            assert_eq!(kept, succeeds, "an upload gives its room back when it gives up");
        });
    }
}

#[test]
fn a_submitter_does_not_give_up_on_a_busy_partition_that_keeps_saving_its_chunks() {
    let config = Config { queue_bytes: 1, ..Config::default() };
    tell_with(
        |scenario| Scenario { config, sync_ms: 200, ..with_tcp(scenario) },
        async |_, client| {
            let file = String::from_iter((0..20_000).map(|id| format!("{{\"id\":\"{id}\",\"sim\":{{}}}}\n")));
            let pace = Pace { rate: Some(16_000.try_into().unwrap()), ..Pace::default() };
            submit(&client.with_timeout(Duration::from_secs(2)), "job", file.as_bytes(), pace).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            assert_eq!(client.jobs().get("job").await.unwrap().progress.tasks, 20_000);
        },
    );
}

#[test]
fn poison_tasks_do_not_all_queue_for_one_process() {
    tell(async |sim, client| {
        let workers = Workers::start(sim);
        let task = |number| format!("{{\"id\":\"{number}\",\"sim\":{{\"sleep_ms\":10000}}}}\n");
        let file: String = (0..12).map(task).collect();
        let job = submit(&client, "job", file.as_bytes(), Pace::default()).await.unwrap();
        for _ in 1..MAX_LOSSES {
            sleep(Duration::from_secs(8)).await;
            for process in 0..workers.count() {
                workers.kill(process);
                workers.restart(process);
            }
        }
        let began = sim.now();
        client.jobs().wait(&job, |_| {}).await.unwrap();
        // One process would need 120 s, and three 40.
        assert!(sim.now() - began < Duration::from_secs(80), "it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_read_that_meets_an_outage_does_not_take_a_moved_file_for_a_changed_one() {
    tell(async |sim, client| {
        let (files, path) = (client.files(), write_file(&client, "/file").await);
        let file = files.open(&path).await.unwrap();
        files.rename(&path, &"/moved".parse().unwrap(), false).await.unwrap();

        // For some of these, the cut heals between the fetch giving up and any look at the old path.
        for seconds in 5..12 {
            let pairs = links(&processes(sim), &stores(sim));
            sim.world().network.cut(&pairs);
            let heal = async {
                sleep(Duration::from_secs(seconds)).await;
                sim.world().network.mend(&pairs);
            };
            let (read, ()) = futures::future::join(file.read(0..5), heal).await;
            assert!(matches!(read, Ok(_) | Err(Error::Unavailable { .. })), "{read:?}");
        }
    });
}

#[test]
fn an_upload_soon_learns_that_its_only_holder_has_lost_it_and_serves_again() {
    let lone = |scenario| Scenario { replicas: 1, holders: 1, ..with_tcp(scenario) };
    tell_with(lone, async |sim, client| {
        let (files, bytes, holder) = (client.files(), vec![7; 70_000], Endpoint::Holder(1));
        files.write(&"/first".parse().unwrap(), &bytes[..], WriteOptions::default()).await.unwrap();

        // Its block arrives, so that TCP has nothing to send again, but is never answered.
        sim.world().holder(holder).sync_ms = 1_000_000;
        let outage = async {
            sleep(Duration::from_millis(100)).await;
            assert!(sim.world().volumes(holder).bytes() > 2 * bytes.len() - 1);
            sim.world().holder(holder).sync_ms = 0;
            sim.world().kill_holder(holder, false);
            sim.cut(&sim.around(holder, true), Duration::from_millis(200)).await;
            sim.world().restart_holder(holder);
        };
        let (began, path) = (sim.now(), "/second".parse().unwrap());
        let (written, ()) =
            tokio::join!(biased; files.write(&path, &bytes[..], WriteOptions::default()), outage);
        written.unwrap();
        assert!(sim.now() - began < Duration::from_secs(2), "it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_large_call_soon_learns_that_its_store_has_lost_it_and_leads_again() {
    tell_with(with_tcp, async |sim, client| {
        let (files, bytes) = (client.files(), vec![7; MAX_BLOB_CONTENT_BYTES]);
        files.write(&"/first".parse().unwrap(), &bytes[..], WriteOptions::default()).await.unwrap();
        let work = first_of(&client, PartitionKind::Work);
        let store = sim.world().leader(work).unwrap();

        // Its blob arrives, so that TCP has nothing to send again, but is never answered.
        let peers: Vec<_> =
            client.map().members().map(|(to, _)| (Endpoint::Store(store), Endpoint::Store(to))).collect();
        sim.world().network.cut(&peers);
        let outage = async {
            sleep(Duration::from_millis(100)).await;
            sim.world().network.mend(&peers);
            cut_power(sim, store, Duration::from_millis(200)).await;
        };
        let (began, path) = (sim.now(), "/second".parse().unwrap());
        let (written, ()) =
            tokio::join!(biased; files.write(&path, &bytes[..], WriteOptions::default()), outage);
        written.unwrap();
        assert_eq!(sim.world().leader(work), Some(store));
        assert!(sim.now() - began < Duration::from_secs(2), "it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_new_request_avoids_a_connection_that_has_long_been_deaf() {
    tell_with(with_tcp, async |sim, client| {
        let work = first_of(&client, PartitionKind::Work);
        write_file(&client, "/before").await;
        let store = sim.world().leader(work).unwrap();
        // TCP tries again after 3.0 s, in vain, and then after 6.2 s.
        tokio::join!(biased; cut_power(sim, store, Duration::from_millis(3_600)), write_file(&client, "/during"));
        sleep(Duration::from_millis(100)).await;
        let others: Vec<_> = client.map().members().map(|(node, _)| node).filter(|&it| it != store).collect();
        others.into_iter().for_each(|node| sim.world().store(node).leave());
        while sim.world().leader(work) != Some(store) {
            sleep(Duration::from_millis(10)).await;
        }
        let began = sim.now();
        write_file(&client, "/after").await;
        assert!(sim.now() - began < Duration::from_millis(300), "it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_read_that_is_turned_to_a_dead_store_does_not_wait_there_as_if_it_were_held() {
    let of_five = |scenario| Scenario { stores: 5, replicas: 5, ..with_tcp(scenario) };
    tell_with(of_five, async |sim, client| {
        let mailbox = client.mailbox("box");
        mailbox.send("sender", "word").await.unwrap();
        let replicas = client.map().partitions[&first_of(&client, PartitionKind::Work)].replicas.clone();
        let receive = async {
            sim.world().crash(replicas[0], true);
            let began = sim.now();
            mailbox.receive(1).await.unwrap();
            assert!(sim.now() - began < Duration::from_secs(1), "it took {:?}", sim.now() - began);
        };
        tokio::join!(biased; cut_power(sim, replicas[1], Duration::from_secs(5)), receive);
    });
}

#[test]
fn a_wide_task_keeps_only_one_worker_from_the_other_partitions() {
    let two_workers = |scenario| Scenario { work_partitions: 3, workers: vec![(2, 4)], ..scenario };
    tell_with(two_workers, async |sim, client| {
        let _workers = Workers::start(sim);
        let begin = async |name, tasks: u32, slots: u32, sleep_ms: u32| {
            let rest = format!("\"group\":\"{name}\",\"slots\":{slots},\"sim\":{{\"sleep_ms\":{sleep_ms}}}");
            let file: String = (0..tasks).map(|id| format!("{{\"id\":\"{id}\",{rest}}}\n")).collect();
            let job = submit(&client, name, file.as_bytes(), Pace::default()).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            job
        };
        begin("long", 2, 3, 30_000).await;
        begin("wide", 1, 4, 0).await;
        let narrow = begin("narrow", 1, 1, 0).await;
        let is_used =
            |database: &&Database| os(database).scheduler.parts.values().any(|part| part.tasks.end() > 0);
        assert_eq!(
            sim.world().work_databases().filter(is_used).count(),
            3,
            "each job needs its own partition"
        );
        client.jobs().wait(&narrow, |_| {}).await.unwrap();
        assert!(sim.now() < Duration::from_secs(10), "it ended at {:?}", sim.now());
    });
}

#[test]
fn the_check_of_blob_logs_remembers_what_was_released_before_an_unsafe_recovery() {
    let slowly = |scenario| Scenario {
        climate: Climate::Storm,
        config: Config { apply_bytes: 1, tail_bytes: 0, ..Config::default() },
        ..scenario
    };
    tell_with(slowly, async |sim, client| {
        let laggard = client.map().partitions[&first_of(&client, PartitionKind::Work)].replicas[2];
        sleep(Duration::from_secs(1)).await;
        sim.world().crash(laggard, true);
        let (files, path) = (client.files(), write_file(&client, "/file").await);
        sleep(Duration::from_secs(12)).await;
        files.delete(&path, false).await.unwrap();
        sleep(Duration::from_secs(8)).await;
        sim.world().replicas.begin_again();
        sim.world().restart(laggard);
        sleep(Duration::from_secs(1)).await;
    });
}

#[test]
fn stores_that_stall_for_longer_than_a_lease_have_no_task_run_twice() {
    tell_with(
        |scenario| Scenario { climate: Climate::Storm, ..scenario },
        async |sim, client| {
            let _workers = Workers::start(sim);
            let file = br#"{"id":"only","sim":{"sleep_ms":7000}}"#;
            let job = submit(&client, "job", &file[..], Pace::default()).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let stall = Duration::from_secs(8);
            client
                .map()
                .members()
                .for_each(|(node, _)| sim.world().network.pause(Endpoint::Store(node), stall));
            sleep(stall).await;
            let progress = client.jobs().wait(&job, |_| {}).await.unwrap().progress;
            assert_eq!((progress.done, progress.reruns), (1, 0));
        },
    );
}

#[test]
fn a_fetch_does_not_wait_for_the_dead_store_of_an_old_map_once_it_knows_others() {
    tell_with(with_tcp, async |sim, client| {
        let (files, path) = (client.files(), write_file(&client, "/file").await);
        let file = files.open(&path).await.unwrap();
        let work = first_of(&client, PartitionKind::Work);
        let old = client.map().partitions[&work].replicas.clone();

        let operator = sim.connect(sim.new_process(), Duration::from_secs(5)).await;
        for (new, store) in [(NodeId(4), old[1]), (NodeId(5), old[2])] {
            sim.world().add_store(new, &sim.setup);
            operator.call(PartitionId::MAP, AddStore(Store::new(new, &new.to_string(), ""))).await.unwrap();
            let drain = SetStoreState { store, state: StoreState::Draining, accepts_loss: false };
            operator.call(PartitionId::MAP, drain).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        assert!(old[1..].iter().all(|&node| !sim.world().learn_map().holds(node, work)));
        let read = async {
            let began = sim.now();
            file.read(0..5).await.unwrap();
            assert!(sim.now() - began < Duration::from_secs(1), "it took {:?}", sim.now() - began);
        };
        tokio::join!(biased; cut_power(sim, old[0], Duration::from_secs(5)), read);
    });
}

#[test]
fn a_partition_that_was_spared_gets_its_share_again_from_a_paced_submitter() {
    [2000, 4000].into_iter().for_each(spare_a_partition_for);
}

fn spare_a_partition_for(sleep_ms: u64) {
    let roomy = |scenario| Scenario { work_partitions: 3, workers: vec![(2, 64); 3], ..with_tcp(scenario) };
    tell_with(roomy, async |sim, client| {
        let _workers = Workers::start(sim);
        // One group puts its partition behind for a few seconds. Nothing that follows refers to it.
        let slow =
            |id| format!("{{\"id\":\"{id}\",\"group\":\"slow\",\"sim\":{{\"sleep_ms\":{sleep_ms}}}}}\n");
        let quick = |id| format!("{{\"id\":\"{id}\",\"sim\":{{}}}}\n");
        let file: String = (0..100).map(slow).chain((100..3000).map(quick)).collect();
        let pace = Pace { rate: NonZeroU32::new(200), block_lines: NonZeroU32::new(10), ..Pace::default() };
        let job = submit(&client, "job", file.as_bytes(), pace).await.unwrap();
        let tasks_of = |database: &Database| os(database).scheduler.parts[&job.id].progress.tasks;
        let least = sim.world().work_databases().map(tasks_of).min().unwrap();
        // A third is 1,000. Less shows that it was spared, and over half of that shows that it was not for good.
        assert!((500..950).contains(&least), "it got {least} tasks");
    });
}

#[test]
fn a_submission_does_not_need_a_spared_partition_that_has_saved_its_tasks() {
    let apart = |scenario| Scenario { work_partitions: 3, stores: 5, replicas: 1, ..with_tcp(scenario) };
    tell_with(apart, async |sim, client| {
        let grouped = |id| format!("{{\"id\":\"{id}\",\"group\":\"many\",\"sim\":{{}}}}\n");
        let single = |id| format!("{{\"id\":\"{id}\",\"sim\":{{}}}}\n");
        let file: String = (0..1500).map(grouped).chain((1500..2500).map(single)).collect();
        let pace = Pace { rate: NonZeroU32::new(500), block_lines: NonZeroU32::new(10), ..Pace::default() };
        let lose_the_group = async {
            sleep(Duration::from_secs(4)).await;
            let has_it = |database: &&Database| {
                os(database).scheduler.parts.values().any(|part| part.progress.tasks == 1500)
            };
            let spared = sim.world().work_databases().find(has_it).unwrap().here();
            sim.world().crash(client.map().partitions[&spared].replicas[0], true);
        };
        let began = sim.now();
        let (job, ()) = tokio::join!(biased; submit(&client, "job", file.as_bytes(), pace), lose_the_group);
        assert!(job.unwrap().sealed.is_some());
        assert!(sim.now() - began < Duration::from_secs(6), "it waited for its look");
    });
}

#[test]
fn mail_that_was_saved_in_part_is_not_reported_as_refused() {
    tell(async |sim, client| {
        let (mailbox, bodies) = (client.mailbox("box"), vec![vec![7; MAX_MESSAGE_BYTES].into(); 100]);
        let fill_disks = async {
            mailbox.receive(1).await.unwrap();
            for (node, _) in client.map().members() {
                sim.world().set_shortage(node, Some(Shortage { severe: false, of: Resource::Disk, node }));
            }
        };
        let (sent, ()) = tokio::join!(biased; mailbox.send_all("sender", &bodies), fill_disks);
        assert!(matches!(sent, Err(Error::Halfway(_))), "{sent:?}");
    });
}

#[test]
fn a_removal_that_is_cut_short_is_whole_or_nothing() {
    tell_with(with_tcp, async |sim, client| {
        let pairs = links(&processes(sim), &stores(sim));
        let (files, mut seen) = (client.files(), [0; 3]);
        for millis in 0..40 {
            let path = format!("/{millis}").parse().unwrap();
            files.make_directory(&path, false).await.unwrap();
            let before = files.stat(&path).await.unwrap().inode;
            let cut = async {
                sleep(Duration::from_millis(millis)).await;
                sim.world().network.cut(&pairs);
            };
            let (removed, ()) = tokio::join!(biased; files.remove_empty_directory(&path), cut);
            sim.world().network.mend(&pairs);
            match (removed, files.stat(&path).await) {
                (Err(Error::Unavailable { .. }), Ok(node)) if node.inode == before => seen[0] += 1,
                (Err(Error::OutcomeUnknown { .. }), _) => seen[1] += 1,
                (Ok(()), Err(error)) if matches!(error.named(), Some(FileError::NotFound(_))) => seen[2] += 1,
                other => panic!("{path}: {other:?}"),
            }
        }
        assert!(!seen.contains(&0), "the cuts missed a stage: {seen:?}");
        let names: Vec<_> = files.list(&Path::root()).await.unwrap().try_collect().await.unwrap();
        assert!(names.iter().all(|entry| entry.name.parse::<u64>().is_ok()), "{names:?}");
    });
}

#[test]
fn of_two_removals_and_a_new_file_exactly_one_wins() {
    let three = |scenario| Scenario { work_partitions: 3, ..with_tcp(scenario) };
    tell_with(three, async |sim, client| {
        let (files, mut wins) = (client.files(), [[0; 2]; 2]);
        for round in 0..240 {
            let (path, file): (Path, Path) =
                (format!("/{round}").parse().unwrap(), format!("/{round}/file").parse().unwrap());
            let (writer, is_spread) = (PartitionId(1 + round % 3), round % 4 == 0);
            files.make_directory(&path, false).await.unwrap();
            let Node { inode, .. } = files.stat(&path).await.unwrap();
            if is_spread {
                let ops = passing_names(path.as_str()).collect();
                client.call(PartitionId(1 + inode.maker().0 % 3), Transact { ops }).await.unwrap();
                let is_calling_roll =
                    || sim.world().work_databases().any(|it| os(it).files.roll_calls.contains(&inode));
                let called_at = sim.now();
                while is_calling_roll() && sim.now() - called_at < Duration::from_secs(1) {
                    sleep(Duration::from_millis(1)).await;
                }
                assert!(
                    sim.world()
                        .work_databases()
                        .any(|database| os(database).files.spread_of(inode).is_some())
                );
            }
            let remove = async |millis| {
                sleep(Duration::from_millis(millis)).await;
                files.remove_empty_directory(&path).await
            };
            let write = async {
                sleep(Duration::from_millis(u64::from(round / 4).pow(2) / 12)).await;
                let write = FileOp::Write { path: file.clone(), content: NewContent::Empty, replace: false };
                client
                    .call(writer, Transact { ops: vec![FileOp::Stat { path: path.clone() }, write] })
                    .await
                    .map(drop)
            };
            let outcomes = tokio::join!(biased; write, remove(0), remove(u64::from(round % 7) * 5));
            let (is_written, outcomes) = (outcomes.0.is_ok(), <[_; 3]>::from(outcomes));
            let has_lost = |outcome: &&Result<(), Error>| match outcome.as_ref().err().and_then(Error::named)
            {
                Some(FileError::NotEmpty(_)) => is_written,
                Some(FileError::NotFound(_)) => !is_written,
                _ => false,
            };
            assert_eq!(outcomes.iter().filter(has_lost).count(), 2, "{path}: {outcomes:?}");
            assert!(outcomes.iter().any(Result::is_ok), "{path}: {outcomes:?}");
            for name in [&path, &file] {
                assert_eq!(files.stat(name).await.is_ok(), is_written, "{name}");
            }
            wins[usize::from(is_spread)][usize::from(is_written)] += 1;
        }
        assert!(!wins.as_flattened().contains(&0), "it was no race: {wins:?}");
    });
}

#[test]
fn a_task_whose_file_fills_the_disks_fails_rather_than_filling_them_for_ever() {
    const DISK_BYTES: usize = 20 << 20;
    tell_with(with_tcp, async |sim, client| {
        let _workers = Workers::start(sim);
        let line = br#"{"id":"huge","sim":{"writes":[{"path":"/huge","bytes":1125899906842624}]}}"#;
        submit(&client, "job", line, Pace::default()).await.unwrap();
        while client.jobs().get("job").await.unwrap().progress.failed == 0 {
            assert!(sim.now() < Duration::from_secs(300), "it never fails");
            for (node, _) in client.map().members() {
                let mut world = sim.world();
                let is_full = world.volumes(Endpoint::Store(node)).bytes() >= DISK_BYTES;
                world.set_shortage(
                    node,
                    is_full.then_some(Shortage { severe: false, of: Resource::Disk, node }),
                );
            }
            sleep(Duration::from_millis(10)).await;
        }
    });
}
