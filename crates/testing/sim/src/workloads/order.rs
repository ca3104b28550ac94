//! What clients can do to a global snapshot from outside: talk behind the cluster's back, and lie about their clocks.

use super::{insist, patient_client};
use crate::promise::{MAIL, SNAPSHOT};
use crate::sim::{Sim, os};
use futures::SinkExt;
use std::sync::Arc;
use tablestack_client::Client;
use tablestack_engine::Database;
use tablestack_protocol::content::TouchUploads;
use tablestack_protocol::frames::{Ask, Request, Wait};
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::{Epoch, Stamp, Time};
use tablestack_sim_core::record::{count, ensure};

/// With most numbers of partitions, these have different homes.
pub const MAILBOXES: [&str; 2] = ["earlier", "later"];

const END: Stamp = Stamp { time: Time(u64::MAX), epoch: Epoch(u64::MAX), lead_micros: 0 };

/// Two processes save one after the other, as the commands of a script do. Only the first has heard of the
/// epoch that was just opened.
pub async fn save_in_order(first: &Client, second: &Client) {
    for (client, name) in [first, second].into_iter().zip(MAILBOXES) {
        let mailbox = client.mailbox(name);
        insist(MAIL, || mailbox.send("script", "")).await;
    }
}

pub fn check_order(snapshots: &[Arc<Database>]) {
    let mailboxes = || snapshots.iter().flat_map(|snapshot| os(snapshot).mail.mailboxes.iter());
    let arrived = |name| mailboxes().find(|row| row.0 == name).map_or(0, |row| row.1.arrived);
    let [earlier, later] = MAILBOXES.map(arrived);
    ensure!(SNAPSHOT, later <= earlier, "it has a message without the one that was saved before");
    count("check: snapshots of what was saved in order");
}

/// Sends every replica a call that claims to come after the end of time.
pub async fn forge_stamps(sim: &Arc<Sim>) {
    let (client, place) = (patient_client(sim).await, sim.new_process());
    let map = client.map();
    let invocation = Invocation::new(None, &TouchUploads { uploads: Vec::new() });
    for (_, store) in map.members() {
        let Ok(mut connection) = sim.plug(place).connect(&store.address).await else { continue };
        for (id, &partition) in (1..).zip(map.partitions.keys()) {
            let (invocation, blob) = (invocation.clone(), Default::default());
            let ask =
                Ask::Call { partition, can_wait: Wait::No, proof: Default::default(), invocation, blob };
            let _ = connection.requests.send(Request { id, stamp: END, ask }).await;
        }
    }
    count("fault: forged stamps");
}

pub fn check_stamp(stamp: Stamp) {
    ensure!(SNAPSHOT, stamp.time < END.time && stamp.epoch < END.epoch, "a client has moved the clock");
}
