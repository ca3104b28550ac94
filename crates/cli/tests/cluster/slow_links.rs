//! A store's part in timing a transfer from its last progress. The client's is tested in the driver.

use crate::harness::*;
use std::time::Duration;
use tablestack_net::{Connector, append_frame};
use tablestack_protocol::frames::{Ask, Request, Response, Tell};
use tablestack_protocol::{PartitionId, Stamp};
use tokio::time::timeout;

#[test]
fn a_store_says_that_a_slow_request_is_arriving_and_then_answers_it() {
    let cluster = Cluster::start(&["--stores=1", "--replicas=1", "--workers=0"]);
    let (access, mut frame) = (cluster.access("access.toml"), Vec::new());
    let ask = Ask::Fetch { partition: PartitionId(1), extents: vec![Default::default(); 20_000] };
    append_frame(&Request { id: 1, stamp: Stamp::default(), ask }, &mut frame).unwrap();
    let talk = async {
        let mut connection = Connector::new(&access)?.connect(&access.stores[0]).await?;
        let mut pieces = frame.chunks(100);
        loop {
            connection.writer.send_framed(pieces.next().expect("the store has said nothing")).await?;
            if let Ok(response) = timeout(Duration::from_millis(50), connection.reader.receive()).await
                && matches!(response?, Response { tell: Tell::Progress { is_slow: true }, .. })
            {
                break;
            }
        }
        connection.writer.send_framed(&Vec::from_iter(pieces.flatten().copied())).await?;
        while !matches!(connection.reader.receive().await?, Response { tell: Tell::Answer { id: 1, .. }, .. })
        {
        }
        Ok(())
    };
    tablestack::block_on(talk).unwrap();
}
