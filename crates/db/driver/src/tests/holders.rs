//! Holders that fail, lag or lie, and the volumes that a writer leaves behind.

use super::cluster::{Cluster, HOLDERS, KEPT_LINKS, Mood, TIMEOUT, WORK, block, read_all, write};
use crate::content::{NOTE_WITHIN, Stash, Uploads};
use crate::directory::Route;
use crate::error::Error;
use bytes::Bytes;
use futures::{StreamExt, stream};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::content::NewContent;
use tablestack_wire::volumes::Place;
use tablestack_wire::{Format, HolderId, Refusal};
use tokio::time::{Instant, sleep};

const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_holder_that_fails_or_lags_is_passed_over_and_later_taken_back() {
    for (mood, limit) in [(Mood::Full, Duration::from_millis(10)), (Mood::Silent, Duration::from_millis(500))]
    {
        let cluster = Cluster::of_three_stores();
        let driver = cluster.driver().await;
        cluster.set(&[2], mood);
        let began = Instant::now();
        cluster.link(write(&driver, 100).await.unwrap());
        assert!(began.elapsed() < limit, "{:?}", began.elapsed());

        cluster.set(&[2], Mood::Sound);
        sleep(MINUTE).await;
        assert_eq!(cluster.link(write(&driver, 1).await.unwrap()).hint.as_ref().unwrap().holders.len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_of_one_copy_leaves_a_holder_that_stands_still() {
    let cluster = Cluster::of_three_stores();
    cluster.state().has_one_copy = true;
    let (driver, began) = (cluster.driver().await, Instant::now());
    cluster.set(&[1], Mood::Silent);
    cluster.link(write(&driver, 3).await.unwrap());
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn nothing_is_saved_on_a_minority_and_the_writer_does_not_wait_for_ever() {
    for silent in [&HOLDERS[1..], &HOLDERS] {
        let cluster = Cluster::of_three_stores();
        cluster.set(silent, Mood::Silent);
        let began = Instant::now();
        let written = write(&cluster.driver().await, 3).await;
        assert!(matches!(written, Err(Error::OutOfReach { .. })), "{written:?}");
        assert!((TIMEOUT..TIMEOUT * 3 / 2).contains(&began.elapsed()), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn files_share_a_volume_which_closes_only_when_all_are_linked() {
    let cluster = Cluster::of_three_stores();
    let driver = cluster.driver().await;
    let waiting = Uploads::new(&driver, WORK);
    waiting.write(stream::iter([Ok(block())]), None, 1).await.unwrap();
    for _ in 0..10 {
        write(&driver, 1).await.unwrap();
    }
    sleep(MINUTE).await;
    assert_eq!(cluster.state().copies.len(), 3 * 11);
    assert!(cluster.state().closed.is_empty() && cluster.state().copies.iter().all(|it| it.1.serial == 0));
    drop(waiting);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.state().closed.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_volume_that_has_closed_under_its_writer_gets_no_further_block() {
    let cluster = Cluster::of_three_stores();
    let driver = cluster.driver().await;
    let first = cluster.link(write(&driver, 1).await.unwrap()).hint.clone().unwrap();
    cluster.state().closed.insert(first.place.volume);
    let second = cluster.link(write(&driver, 1).await.unwrap()).hint.clone().unwrap();
    assert!(second.place.volume != first.place.volume && second.holders.len() == 3);
}

#[tokio::test(start_paused = true)]
async fn the_blocks_of_a_source_that_pauses_are_noted_so_that_their_volume_may_close() {
    let cluster = Cluster::of_three_stores();
    let late = stream::once(async {
        sleep(2 * NOTE_WITHIN).await;
        assert_eq!(cluster.state().blocks.len(), 1);
        assert_eq!(cluster.state().closed.len(), 1);
        Ok(block())
    });
    let uploads = Uploads::new(&cluster.driver().await, WORK);
    let content = uploads.write(stream::iter([Ok(block())]).chain(late), None, 4).await.unwrap();
    assert!(matches!(content, NewContent::Uploaded { .. }));
    assert_eq!(cluster.link(content).blocks(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_hint_saves_the_lookup_and_one_sound_holder_is_enough() {
    for mood in [Mood::Sound, Mood::Silent, Mood::Lying] {
        let cluster = Cluster::of_three_stores();
        let (striped, driver) = (cluster.save(1).await, cluster.driver().await);
        cluster.set(&[1, 3], mood);
        let began = Instant::now();
        for _ in 0..20 {
            read_all(&driver, &striped).await.unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
        assert_eq!(cluster.state().lookups, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_that_wait_for_one_lookup_give_up_with_it() {
    let cluster = Cluster::of_three_stores();
    let (striped, driver) = (cluster.save(8).await, cluster.driver().await);
    cluster.state().refuses_reads = true;
    let (blocks, began) = (crate::content::Blocks::new(&driver, striped), Instant::now());
    let reads = futures::future::join_all((1..8).map(|number| blocks.read(number))).await;
    assert!(reads.iter().all(|read| read.as_ref().is_err_and(Error::is_unavailable)));
    assert!(began.elapsed() < 2 * super::cluster::TIMEOUT, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_reader_follows_a_volume_that_has_moved() {
    let cluster = Cluster::of_three_stores();
    let mut striped = (*cluster.save(1).await).clone();
    striped.hint.as_mut().unwrap().holders = vec![HolderId(1), HolderId(2)];
    cluster.state().copies.retain(|copy| copy.0 == 3);
    read_all(&cluster.driver().await, &striped.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_block_is_lost_only_once_every_holder_has_denied_it() {
    let cluster = Cluster::of_three_stores();
    let (striped, driver) = (cluster.save(2).await, cluster.driver().await);
    cluster.state().copies.clear();
    for mood in [Mood::Silent, Mood::Lying] {
        cluster.set(&[3], mood);
        let read = read_all(&driver, &striped).await;
        assert!(matches!(read, Err(Error::OutOfReach { .. })), "{read:?}");
    }
    cluster.set(&[3], Mood::Sound);
    let read = read_all(&driver, &striped).await;
    assert!(matches!(read, Err(Error::Refused(Refusal::NoBytes))), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_its_whole_timeout_though_an_earlier_one_gives_up() {
    let cluster = Cluster::of_three_stores();
    let driver = cluster.driver().await;
    cluster.state().is_leaderless = true;
    let later = async {
        sleep(TIMEOUT / 3).await;
        write(&driver, 1).await
    };
    let recovery = async {
        sleep(TIMEOUT * 7 / 6).await;
        cluster.state().is_leaderless = false;
    };
    let (earlier, later, ()) = tokio::join!(write(&driver, 1), later, recovery);
    assert!(earlier.unwrap_err().is_unavailable());
    cluster.link(later.unwrap());
}

impl Stash for Mutex<BTreeMap<Place, Bytes>> {
    fn keep(&self, place: Place, bytes: Bytes) {
        self.lock().unwrap().insert(place, bytes);
    }

    fn take(&self, place: Place) -> Option<Bytes> {
        self.lock().unwrap().remove(&place)
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_in_the_stash_need_no_holder_and_are_checked_like_any_other() {
    let (cluster, stash) = (Cluster::of_three_stores(), Arc::new(Mutex::new(BTreeMap::new())));
    let driver = cluster.driver().await;
    driver.use_stash(stash.clone());
    let striped = cluster.link(write(&driver, 3).await.unwrap());
    stash.lock().unwrap().values_mut().for_each(|bytes| *bytes = vec![2; bytes.len()].into());
    read_all(&driver, &striped).await.unwrap();

    let striped = cluster.link(write(&driver, 3).await.unwrap());
    cluster.set(&HOLDERS, Mood::Silent);
    read_all(&driver.sibling(), &striped).await.unwrap();
    assert!(stash.lock().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn holders_that_are_all_busy_cost_time_and_few_repeats_but_one_that_is_slow_is_not_waited_for() {
    let cluster = Cluster::of_three_stores();
    let driver = cluster.driver().await;
    let set_delays = |millis: [u64; 3]| {
        cluster.state().delays = HOLDERS.into_iter().zip(millis.map(Duration::from_millis)).collect()
    };
    set_delays([10, 900, 1_400]);
    write(&driver, 1).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    cluster.state().puts = 0;
    for _ in 0..20 {
        write(&driver, 1).await.unwrap();
    }
    assert!(cluster.state().puts <= 3 * 20);

    sleep(MINUTE).await;
    set_delays([10, 10, 1_400]);
    for _ in 0..40 {
        let began = Instant::now();
        write(&driver, 1).await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
        sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn a_holder_that_cannot_be_spared_is_left_out_only_once_it_has_refused_or_stood_still_for_long() {
    Format::CURRENT.as_process(write_beside_an_ailing_holder);
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn write_beside_an_ailing_holder() {
    let second = Duration::from_secs(1);
    let ailments =
        [(Mood::Sound, 3, 2 * second), (Mood::Silent, 2, 2 * second), (Mood::Full, 2, second / 10)];
    for (mood, copies, limit) in ailments {
        let cluster = Cluster::of_three_stores();
        cluster.state().keeps_slow_holders = true;
        let (driver, began) = (cluster.driver().await, Instant::now());
        driver.adopt_format(Format::CURRENT);
        cluster.set(&[2], mood);
        cluster.state().delays.extend((copies == 3).then_some((2, second)));
        let (content, took) = (write(&driver, 1).await.unwrap(), began.elapsed());
        let NewContent::Placed(blocks) = content else { panic!("it is no small file") };
        assert_eq!(cluster.state().volumes[&blocks[0].place.volume].len(), copies);
        assert!(took < limit, "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_keeps_few_idle_connections_to_holders() {
    let driver = Cluster::of_three_stores().driver().await;
    let route =
        |holder: u64| Route { address: holder.to_string().into(), bulk: true, spare: false, is_holder: true };
    let _in_use = driver.link(&route(100));
    (101..200).for_each(|holder| drop(driver.link(&route(holder))));
    assert_eq!((100..200).filter(|&holder| driver.is_linked(&route(holder))).count(), KEPT_LINKS);
    assert!(driver.is_linked(&route(100)));
}
