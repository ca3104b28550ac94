//! Who may do what, and what those who may not can cost.

mod abuse;
mod directories;
mod impostors;
mod matrix;
mod owners;
mod peers;
mod readers;
mod revoking;
mod sweeping;
mod tunnels;
mod weights;

use crate::harness::{Cluster, Outcome};
use bytes::Bytes;
use tablestack::bootstrap::StoreFile;
use tablestack_net::{Access, ConnectError, Connection, Connector, Role, Service};
use tablestack_protocol::frames::{Ask, Request, Response, Tell, Wait};
use tablestack_protocol::procedure::{Answer, Invocation};
use tablestack_protocol::{PartitionId, Stamp};

impl Cluster {
    /// Issues a credential, and leaves it as an access file in `NAME.toml`, also a store's.
    fn issue(&self, role: Role, name: &str) -> Access {
        let file = self.path(&format!("{name}.toml"));
        self.run(&["credentials", "issue", role.name(), name]).ok();
        if role == Role::Store {
            StoreFile::load(file.as_ref()).unwrap().access.save(file.as_ref()).unwrap();
        }
        Access::load(file.as_ref()).unwrap()
    }

    fn run_as(&self, name: &str, arguments: &[&str]) -> Outcome {
        self.run(&[&["--cluster", &self.path(&format!("{name}.toml"))], arguments].concat())
    }
}

/// A connection to the first store, on which anything at all can be sent.
struct Line {
    connection: Connection,
    last_id: u64,
}

impl Line {
    async fn open(access: &Access, service: Service) -> Result<Line, ConnectError> {
        let connection = Connector::new(access).unwrap().connect_to(&access.stores[0], service).await?;
        Ok(Line { connection, last_id: 0 })
    }

    async fn ask(&mut self, ask: Ask) -> Answer {
        self.ask_stamped(Stamp::default(), ask).await
    }

    async fn ask_stamped(&mut self, stamp: Stamp, ask: Ask) -> Answer {
        self.last_id += 1;
        self.connection.writer.send(&Request { id: self.last_id, stamp, ask }).await.unwrap();
        loop {
            let Response { tell, .. } = self.connection.reader.receive().await.unwrap();
            if let Tell::Answer { answer, .. } = tell {
                return answer;
            }
        }
    }

    /// Whether the store closes it without another word.
    async fn ends(&mut self) -> bool {
        self.connection.reader.receive_bytes().await.is_err()
    }
}

fn call(partition: PartitionId, invocation: Invocation, proof: Bytes) -> Ask {
    Ask::Call { partition, can_wait: Wait::No, proof, invocation, blob: Bytes::new() }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tablestack::block_on(async { Ok(work.await) }).unwrap()
}
