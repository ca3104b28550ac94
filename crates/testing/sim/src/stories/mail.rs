//! The order of one sender's messages, where a send could overtake earlier ones.

use super::{links, stores, tell_with, with_tcp};
use crate::sim::Sim;
use crate::{Climate, Scenario};
use std::mem;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::{Client, Error};
use tablestack_sim_core::world::{Endpoint, LONGEST_DELAY};
use tokio::time::{sleep, timeout};

async fn words_in(client: &Client, mailbox: &str) -> Vec<String> {
    let letters = client.mailbox(mailbox).peek(9).await.unwrap().letters;
    letters.iter().map(|letter| String::from_utf8_lossy(&letter.body).into()).collect()
}

/// Tells a story in which the stores cannot reach each other, and a step of `from` has sent "first" to `to`. Then the
/// network mends, and a second client's "second" must come after it.
fn tell_of_a_stuck_step(story: impl AsyncFnOnce(&Arc<Sim>, &Client, &str, &str, Endpoint)) {
    let apart = |scenario| Scenario { work_partitions: 3, replicas: 1, climate: Climate::Storm, ..scenario };
    tell_with(apart, async |sim, client| {
        let map = client.map();
        let store_of = |name: &String| map.partitions[&map.home_of(name)].replicas[0];
        let from = "relay".to_string();
        let mut names = (0..).map(|number| format!("box{number}"));
        let to = names.find(|name| store_of(name) != store_of(&from)).unwrap();
        let other = sim.connect(sim.new_process(), Duration::from_secs(5)).await;
        let relay = client.mailbox(&from);
        let step = relay.peek(0).await.unwrap().step().send(&to, "first");
        let between = links(&stores(sim), &stores(sim));
        sim.world().network.cut(&between);
        relay.commit(step).await.unwrap();

        story(sim, &other, &from, &to, Endpoint::Store(store_of(&from))).await;
        let early = other.mailbox(&to).send(&from, "too early").await;
        assert!(matches!(early, Err(Error::Unavailable { .. })), "{early:?}");
        other.mailbox(&to).post("nobody", &["unrelated".into()]).await.unwrap();

        sim.world().network.mend(&between);
        let patient = other.with_timeout(Duration::from_secs(120));
        patient.mailbox(&to).send(&from, "second").await.unwrap();
        assert_eq!(words_in(&other, &to).await, ["unrelated", "first", "second"]);
    });
}

#[test]
fn a_send_fails_while_the_home_of_its_senders_name_is_silent() {
    tell_of_a_stuck_step(async |sim, _, _, _, home| {
        sim.world().network.pause(home, Duration::from_secs(15));
    });
}

#[test]
fn a_send_does_not_overtake_the_step_of_a_mailbox_that_has_been_removed() {
    tell_of_a_stuck_step(async |_, other, from, _, _| other.mailbox(from).remove().await.unwrap());
}

/// The frames of one millisecond are held up for seconds. In one of the first few, that hits the send's own.
#[test]
fn a_send_without_an_answer_never_arrives_after_the_same_clients_next() {
    for is_dropped in [false, true] {
        let mut withdrawn = 0;
        for offset in 0..8 {
            tell_with(with_tcp, async |sim, client| {
                let mailbox = client.mailbox("box");
                mailbox.post("me", &["before".into()]).await.unwrap();
                let hold_up = async {
                    sleep(Duration::from_micros(500 * offset)).await;
                    let latency = mem::replace(&mut sim.world().network.latency, LONGEST_DELAY / 2);
                    sleep(Duration::from_millis(1)).await;
                    sim.world().network.latency = latency;
                };
                let (patience, words) = (Duration::from_millis(300), ["late".into()]);
                let late = async {
                    match is_dropped {
                        true => drop(timeout(patience, mailbox.post("me", &words)).await),
                        false => drop(client.with_timeout(patience).mailbox("box").post("me", &words).await),
                    }
                };
                tokio::join!(biased; hold_up, late);

                mailbox.post("me", &["after".into()]).await.unwrap();
                sleep(2 * LONGEST_DELAY).await;
                let arrived = words_in(&client, "box").await;
                assert!(
                    arrived == ["before", "late", "after"] || arrived == ["before", "after"],
                    "{arrived:?}"
                );
                withdrawn += usize::from(arrived.len() == 2);
            });
        }
        assert!(withdrawn > 0, "no send was held up");
    }
}

#[test]
fn a_look_after_a_send_has_given_up_on_stalled_disks_is_final() {
    let stormy = |scenario| Scenario { climate: Climate::Storm, ..with_tcp(scenario) };
    tell_with(stormy, async |sim, client| {
        let set_sync =
            |ms| client.map().members().for_each(|(node, _)| sim.world().store(node).wear.sync_ms = ms);
        let (hasty, patient) =
            (client.with_timeout(Duration::from_secs(1)), client.with_timeout(Duration::from_secs(120)));
        let mut doubts = 0;
        for mailbox in (0..8).map(|number| format!("box{number}")) {
            patient.mailbox(&mailbox).post("me", &["first".into()]).await.unwrap();
            set_sync(5000);
            let outcome = hasty.mailbox(&mailbox).post("me", &["second".into()]).await;
            doubts += usize::from(matches!(outcome, Err(Error::OutcomeUnknown { .. })));
            let seen = words_in(&patient, &mailbox).await;
            set_sync(2);
            sleep(Duration::from_secs(15)).await;
            assert_eq!(words_in(&patient, &mailbox).await, seen);
        }
        assert!(doubts >= 4, "{doubts}");
    });
}
