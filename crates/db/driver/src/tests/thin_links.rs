//! Transfers over links that are slow, to holders that answer at once.

use super::cluster::{BLOCK_TIME, Cluster, HOLDERS, Mood, WORK, block, read_all, write};
use crate::driver::Driver;
use crate::error::Error;
use futures::FutureExt;
use futures::future::{self, join_all};
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::Refusal;
use tablestack_wire::content::{Striped, TouchUploads};
use tokio::time::{Instant, sleep};

const BLOCKS: u32 = 32;

/// Its timeout is shorter than one block takes.
async fn hasty_driver(cluster: &Cluster) -> Driver {
    cluster.driver().await.with_timeout(BLOCK_TIME / 2)
}

/// Asks for all blocks at once, and says how long they take.
async fn time_reading(driver: &Driver, striped: &Arc<Striped>) -> Duration {
    let began = Instant::now();
    read_all(driver, striped).await.unwrap();
    began.elapsed()
}

async fn time_reading_with_thin_link_to(stores: &[u64]) -> Duration {
    let cluster = Cluster::of_three_stores();
    let striped = cluster.save(BLOCKS).await;
    cluster.state().thin = stores.into();
    time_reading(&hasty_driver(&cluster).await, &striped).await
}

#[tokio::test(start_paused = true)]
async fn reads_that_move_end_and_few_are_sent_twice() {
    let took = time_reading_with_thin_link_to(&HOLDERS).await;
    assert!(took < BLOCK_TIME * BLOCKS * 5 / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_go_round_the_only_holder_whose_link_is_thin() {
    let took = time_reading_with_thin_link_to(&HOLDERS[..1]).await;
    assert!(took < BLOCK_TIME, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn uploads_that_move_end_and_no_copy_is_sent_twice() {
    let cluster = Cluster::of_three_stores();
    cluster.state().thin = HOLDERS.into();
    let (driver, began) = (hasty_driver(&cluster).await, Instant::now());
    write(&driver, BLOCKS).await.unwrap();
    assert!(began.elapsed() < 3 * BLOCK_TIME * BLOCKS * 21 / 20, "{:?}", began.elapsed());
    assert_eq!(cluster.state().puts, 3 * BLOCKS);
}

#[tokio::test(start_paused = true)]
async fn an_upload_ends_though_its_connections_take_turns_at_standing_still() {
    let cluster = Cluster::of_three_stores();
    cluster.state().thin = HOLDERS.into();
    cluster.state().is_lossy = true;
    assert_eq!(cluster.save(BLOCKS).await.blocks(), BLOCKS.into());
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_does_not_wait_behind_a_large_call() {
    let cluster = Cluster::of_three_stores();
    cluster.state().thin = HOLDERS.into();
    let driver = hasty_driver(&cluster).await;
    let touch = || TouchUploads { uploads: Vec::new() };
    let heartbeat = async {
        sleep(BLOCK_TIME / 4).await;
        let began = Instant::now();
        driver.call(WORK, touch()).await.unwrap();
        began.elapsed()
    };
    let (large, took) = future::join(driver.call_with(WORK, touch(), block()), heartbeat).await;
    large.unwrap();
    assert!(took < BLOCK_TIME / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_call_that_expires_on_its_way_is_made_anew_whenever_that_happens() {
    for hundredths in (50..150).step_by(5) {
        let cluster = Cluster::of_three_stores();
        cluster.state().thin = HOLDERS.into();
        let (driver, began) =
            (cluster.driver().await.with_timeout(BLOCK_TIME * hundredths / 100), Instant::now());
        cluster.state().expiries = 3;
        let touch = TouchUploads { uploads: Vec::new() };
        let outcome = driver.call_noting_id(WORK, touch, block(), |_| {}).await;
        assert!(outcome.is_ok(), "{hundredths}: {outcome:?}");
        assert!(began.elapsed() >= 4 * BLOCK_TIME, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_comes_in_time_and_expires_while_it_is_parked_gets_no_new_timeout() {
    let cluster = Cluster::of_three_stores();
    cluster.state().thin = HOLDERS.into();
    let driver = cluster.driver().await.with_timeout(BLOCK_TIME * 9 / 2);
    cluster.state().parks_in_vain = true;
    let call = driver.call_noting_id(WORK, TouchUploads { uploads: Vec::new() }, block(), |_| {});
    let outcome = tokio::time::timeout(BLOCK_TIME * 30, call).await;
    assert!(matches!(outcome, Ok(Err(Error::Unavailable { .. }))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_parked_call_hears_its_answer_behind_a_large_call() {
    let cluster = Cluster::of_three_stores();
    cluster.state().thin = HOLDERS.into();
    let driver = hasty_driver(&cluster).await;
    let parked = async {
        sleep(BLOCK_TIME / 8).await;
        let began = Instant::now();
        driver.await_answer(WORK, driver.new_call_id(), driver.timeout()).await.unwrap();
        began.elapsed()
    };
    let large = driver.call_with(WORK, TouchUploads { uploads: Vec::new() }, block());
    let (large, took) = future::join(large, parked).await;
    assert!(large.is_ok() && took > driver.timeout(), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_block_that_finds_no_room_is_told_so_though_an_earlier_try_went_unanswered() {
    let cluster = Cluster::of_three_stores();
    cluster.set(&HOLDERS, Mood::Silent);
    let fill = async {
        sleep(Duration::from_secs(1)).await;
        cluster.set(&HOLDERS, Mood::Full);
    };
    let (written, ()) = future::join(write(&cluster.driver().await, 1), fill).await;
    assert!(matches!(written, Err(Error::Refused(Refusal::Full(_)))), "{written:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_that_nobody_polls_hold_up_no_others() {
    let cluster = Cluster::of_three_stores();
    let (striped, driver) = (cluster.save(BLOCKS).await, hasty_driver(&cluster).await);
    let mut paused = time_reading(&driver, &striped).boxed();
    for _ in 0..10 {
        assert!((&mut paused).now_or_never().is_none());
        tokio::task::yield_now().await;
    }
    assert_eq!(time_reading(&driver, &striped).await, Duration::ZERO);
    paused.await;
}

#[tokio::test(start_paused = true)]
async fn uploads_that_begin_together_are_not_taken_to_have_overtaken_each_other() {
    let cluster = Cluster::of_three_stores();
    cluster.state().thin = HOLDERS.into();
    let driver = hasty_driver(&cluster).await;
    for written in join_all((0..200).map(|_| write(&driver, 1))).await {
        written.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_on_the_writers_machine_makes_no_other_seem_slow() {
    let write_beside_local_holder = async |delay| {
        let cluster = Cluster::of_three_stores();
        cluster.state().thin = HOLDERS[1..].into();
        cluster.state().local = Some(HOLDERS[0]);
        cluster.state().delays.insert(HOLDERS[0], delay);
        write(&hasty_driver(&cluster).await, BLOCKS).await.unwrap();
        let state = cluster.state();
        (state.puts, state.volumes.values().all(|holders| holders.len() == HOLDERS.len()))
    };
    let (puts, none_was_shunned) = write_beside_local_holder(Duration::from_secs(1)).await;
    assert!(puts == 3 * BLOCKS && none_was_shunned, "{puts}");
    // Until the others first tell of progress, they seem to stand still.
    let (puts, _) = write_beside_local_holder(Duration::ZERO).await;
    assert!(puts <= 3 * BLOCKS * 21 / 20, "{puts}");
}
