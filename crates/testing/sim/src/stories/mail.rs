//! The order of one sender's messages, where a send could overtake earlier ones.

use super::{links, tell, tell_with};
use crate::Scenario;
use crate::sim::Sim;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::{Client, Error};
use tablestack_sim_core::world::{Endpoint, LONGEST_DELAY};
use tokio::time::sleep;

async fn words_in(client: &Client, mailbox: &str) -> Vec<String> {
    let letters = client.mailbox(mailbox).peek(9).await.unwrap().letters;
    letters.iter().map(|letter| String::from_utf8_lossy(&letter.body).into()).collect()
}

/// Tells a story in which the stores cannot reach each other, and a step of `from` has sent "first" to `to`. Then the
/// network mends, and a second client's "second" must come after it.
fn tell_of_a_stuck_step(story: impl AsyncFnOnce(&Arc<Sim>, &Client, &str, &str, Endpoint)) {
    let apart = |scenario| Scenario { work_partitions: 3, replicas: 1, ..scenario };
    tell_with(apart, async |sim, client| {
        let map = client.map();
        let store_of = |name: &String| map.partitions[&map.home_of(name)].replicas[0];
        let from = "relay".to_string();
        let mut names = (0..).map(|number| format!("box{number}"));
        let to = names.find(|name| store_of(name) != store_of(&from)).unwrap();
        let other = sim.connect(sim.new_process(), Duration::from_secs(5)).await;
        let relay = client.mailbox(&from);
        let step = relay.peek(0).await.unwrap().step().send(&to, "first");
        let ends = [&from, &to].map(|name| Endpoint::Store(store_of(name)));
        let between = links(&ends, &ends);
        sim.world().network.cut(&between);
        relay.commit(step).await.unwrap();

        story(sim, &other, &from, &to, ends[0]).await;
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
        sim.world().network.pause(home, Duration::from_secs(30));
    });
}

#[test]
fn a_send_does_not_overtake_the_step_of_a_mailbox_that_has_been_removed() {
    tell_of_a_stuck_step(async |_, other, from, _, _| other.mailbox(from).remove().await.unwrap());
}

#[test]
fn a_send_without_an_answer_never_arrives_after_the_same_clients_next() {
    for is_dropped in [false, true] {
        tell(async |sim, client| {
            let mailbox = client.mailbox("box");
            mailbox.post("me", &["before".into()]).await.unwrap();
            let latency = std::mem::replace(&mut sim.world().network.latency, LONGEST_DELAY / 2);
            let hasty = client.with_timeout(Duration::from_millis(200)).mailbox("box");
            let words = ["late".into()];
            let mut late = Box::pin(hasty.post("me", &words));
            assert!(tokio::time::timeout(Duration::from_millis(2), &mut late).await.is_err());
            sim.world().network.latency = latency;
            match is_dropped {
                true => drop(late),
                false => assert!(matches!(late.await, Err(Error::OutcomeUnknown { .. }))),
            }

            mailbox.post("me", &["after".into()]).await.unwrap();
            sleep(2 * LONGEST_DELAY).await;
            assert_eq!(words_in(&client, "box").await, ["before", "after"]);
        });
    }
}
