//! An unsafe recovery harms no file that was saved long before, and lets no file be saved that cannot be read.
//!
//! Files are saved in threes that share a blob, or now and then a volume. While a majority is lost, one of each three is deleted, another is
//! moved, directories are moved, and uploads are begun. Afterwards the names that have come back are deleted again, and the uploads are linked.

use crate::RECOVERY;
use crate::promise::{FILES, PROGRESS};
use crate::sim::Sim;
use crate::unsafe_recovery::{DELIBERATION, lose_majority, recover};
use crate::workloads::{delete, is_not_found, path};
use bytes::Bytes;
use futures::future::pending;
use futures::stream;
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::content::{Blob, Uploads};
use tablestack_client::{Client, Error};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::MAX_BLOB_CONTENT_BYTES;
use tablestack_protocol::{PartitionId, Path, Refusal};
use tablestack_sim_core::checks::await_protection;
use tablestack_sim_core::record::{count, ensure, violate};
use tokio::time::{sleep, timeout};

/// At this pace they last until the majority is lost.
const THREES: usize = 70;
const PACE: Duration = Duration::from_millis(500);
/// Directories of different names have their homes on different partitions.
const DIRECTORIES: usize = 5;
const LARGE: usize = MAX_BLOB_CONTENT_BYTES + 1;

/// Content that is saved, and not yet linked.
struct Upload {
    number: usize,
    partition: PartitionId,
    content: NewContent,
    _care: Uploads,
}

pub async fn story(sim: &Arc<Sim>) {
    let client = &sim.connect(sim.new_process(), RECOVERY).await;
    save(client).await;
    sleep(DELIBERATION).await;
    let uploads = RefCell::default();
    let (lost, cut) = tokio::select! {
        biased;
        lost = lose_majority(sim) => lost,
        () = change(client, &uploads) => return,
    };
    sleep(DELIBERATION).await;
    let recovery = async {
        recover(sim, lost, &cut).await;
        sleep(DELIBERATION).await;
        link(client, uploads.take()).await;
        for number in 0..THREES {
            delete(client, name("deleted", number).as_str()).await;
            delete(client, name("from", number).as_str()).await;
            // As `rm -r` does on a mount. It would empty a directory that had kept both its names.
            delete(client, inside("here", number).as_str()).await;
            delete(client, name("here", number).as_str()).await;
        }
        sleep(DELIBERATION).await;
        read_back(client).await;
        await_protection(sim).await;
    };
    if timeout(RECOVERY, recovery).await.is_err() {
        violate(PROGRESS, crate::checks::describe_stall(&sim.world()));
    }
}

fn name(role: &str, number: usize) -> Path {
    path(&format!("/{role}{}/{number}", number % DIRECTORIES))
}

/// The file in a directory that is moved.
fn inside(role: &str, number: usize) -> Path {
    path(&format!("{}/file", name(role, number)))
}

fn bytes(number: usize, len: usize) -> Vec<u8> {
    vec![number as u8 + 1; len]
}

fn old_bytes(number: usize) -> Vec<u8> {
    bytes(number, if number % 4 == 1 { LARGE } else { 100 })
}

async fn save(client: &Client) {
    for role in ["kept", "deleted", "from", "to", "here", "there", "large"] {
        for number in 0..DIRECTORIES {
            let directory = path(&format!("/{role}{number}"));
            client.files().make_directory(&directory, true).await.expect("nothing has failed yet");
        }
    }
    let work: Vec<_> = client.map().of_kind(PartitionKind::Work).collect();
    for number in 0..THREES {
        let (partition, mut blob, mut ops) = (work[number % work.len()], Blob::default(), Vec::new());
        let (uploads, three) =
            (Uploads::new(client, partition), ["kept", "deleted", "from"].map(|role| name(role, number)));
        for path in three.into_iter().chain([inside("here", number)]) {
            let content = match old_bytes(number) {
                bytes if bytes.len() < LARGE => blob.add(&bytes),
                bytes => uploads
                    .write(stream::iter([Ok(bytes.into())]), None, 1)
                    .await
                    .expect("nothing has failed yet"),
            };
            ops.push(FileOp::Write { path, content, replace: false });
        }
        let saved = client.call_with(partition, Transact { ops }, blob.into_bytes()).await;
        saved.expect("nothing has failed yet");
    }
}

/// It never returns. What fails here does not matter.
async fn change(client: &Client, uploads: &RefCell<Vec<Upload>>) {
    let work: Vec<_> = client.map().of_kind(PartitionKind::Work).collect();
    for number in 0..THREES {
        let _ = client.files().delete(&name("deleted", number), false).await;
        let _ = client.files().rename(&name("from", number), &name("to", number), false).await;
        let _ = client.files().rename(&name("here", number), &name("there", number), false).await;
        let blocks = stream::iter([Ok(Bytes::from(bytes(number, LARGE)))]);
        // Some blocks have rows before they are linked, and the others get theirs with the link.
        let partition = work[number % work.len()];
        let care = Uploads::new(client, partition);
        let care = if number % 5 == 0 { care } else { care.linked_later() };
        if let Ok(content) = care.write(blocks, None, 1).await {
            uploads.borrow_mut().push(Upload { number, partition, content, _care: care });
        }
        sleep(PACE).await;
    }
    pending().await
}

async fn link(client: &Client, uploads: Vec<Upload>) {
    for Upload { number, partition, content, _care } in uploads {
        let path = name("large", number);
        let ops = vec![FileOp::Write { path: path.clone(), content, replace: false }];
        match client.call(partition, Transact { ops }).await {
            Ok(_) => require_whole(client, &path, bytes(number, LARGE)).await,
            Err(Error::Refused(Refusal::UploadExpired)) => count("unsafe recovery: uploads that it ended"),
            Err(error) => violate(FILES, format_args!("{path} could not be linked: {error}")),
        }
    }
}

async fn read_back(client: &Client) {
    for number in 0..THREES {
        require_whole(client, &name("kept", number), old_bytes(number)).await;
        let moved = name("to", number);
        if !client.files().stat(&moved).await.is_err_and(|error| is_not_found(&error)) {
            require_whole(client, &moved, old_bytes(number)).await;
        }
        if !client.files().stat(&name("there", number)).await.is_err_and(|error| is_not_found(&error)) {
            require_whole(client, &inside("there", number), old_bytes(number)).await;
        }
    }
}

async fn require_whole(client: &Client, path: &Path, expected: Vec<u8>) {
    let is_whole = client.files().read(path).await.map(|bytes| bytes == expected);
    ensure!(FILES, matches!(is_whole, Ok(true)), "{path} is not whole: {is_whole:?}");
}
