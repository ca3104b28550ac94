//! Requests that go the whole way through a store: its admission, a leader's queues, the log and the streams.
//!
//! Beside the calls and reads of [`calls`](crate::calls), there are whole made-up frames, with any stamp or map,
//! and connections that close. No role is checked. None may reach a panic, or break a database's invariants.

use crate::asks::Client;
use crate::choices::Choices;
use crate::invent::{Style, invent};
use crate::lone::Lone;
use tablestack_protocol::limits::LEASE_TICKS;

use tablestack_protocol::frames::Request;
use tablestack_replica::{Config, ConnectionId};

const TICKS_TO_LEAD: u64 = 20;

pub fn run(input: &[u8]) {
    let mut steps = Choices::steps(input);
    let mut client = Client::new(Style::new(&mut steps.next().expect("there is always one")));
    let (mut store, mut connection) = (Lone::new(Config::default()), ConnectionId(0));
    store.run(TICKS_TO_LEAD, |_| {});
    for mut step in steps {
        if step.one_in(16) {
            store.replica_thread.connection_closed(connection);
            connection.0 += 1;
        }
        send(&mut store, &mut client, connection, &mut step);
        store.run(step.pick(&[0, 0, 1, 2]), |_| {});
    }
    store.run(2 * LEASE_TICKS, |_| {});
    store.databases().iter().for_each(|database| assert_eq!(database.check(), Ok(())));
}

fn send(
    store: &mut Lone,
    client: &mut Client,
    connection: ConnectionId,
    choices: &mut Choices,
) -> Option<()> {
    let databases = Some(store.databases()).filter(|databases| databases.len() == store.partitions.len())?;
    let ask = match choices.below(40) {
        0 => {
            let request: Request = invent(choices, client.style, &|_| Vec::new())?;
            store.request(ConnectionId(u64::MAX), request);
            return Some(());
        }
        1..8 => client.read(choices, &databases)?.1,
        _ => client.call(choices, &databases, store.replica_thread.time())?.1,
    };

    store.ask(connection, ask);
    Some(())
}
