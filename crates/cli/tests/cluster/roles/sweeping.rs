//! Any role may fetch any bytes of a blob log or a volume. So what is private there must be of no use without its row.

use super::block_on;
use crate::harness::{Cluster, DEADLINE, files_under, noise};
use bytes::Bytes;
use serde_json::json;
use std::collections::HashSet;
use std::fs;
use tablestack_client::growing::Feeder;
use tablestack_protocol::content::{Address, Extent, Segment};
use tablestack_protocol::growing::ConstantId;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::volumes::{GetSites, Place, Span};
use tablestack_protocol::{HolderId, PartitionId, codec};

/// The map's, and one for work.
const PARTITIONS: [PartitionId; 2] = [PartitionId(0), PartitionId(1)];
/// So many equal bytes are no accident.
const PHRASE_BYTES: usize = 32;

/// All of a partition's blob log. A thief would have to guess these checksums, or get them from `LocateBlocks`.
fn extents(cluster: &Cluster, partition: PartitionId) -> Vec<Extent> {
    let mut extents = Vec::new();
    for file in files_under(&cluster.node("store-1").data.join(format!("blob_logs/{}", partition.0))) {
        let (term, number) = file.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
        let segment = Segment { term: term.parse().unwrap(), number: number.parse().unwrap() };
        for (index, bytes) in fs::read(&file).unwrap().chunks(BLOCK_BYTES).enumerate() {
            let address = Address { segment, offset: (index * BLOCK_BYTES) as u32 };
            extents.push(Extent { address, len: bytes.len() as u32, checksum: codec::checksum(bytes) });
        }
    }
    extents
}

/// Every page of every volume, without the zeros that pad a block to its page's end.
fn pages(cluster: &Cluster) -> Vec<Place> {
    let mut places = Vec::new();
    for file in files_under(&cluster.node("store-1").data.join("volumes")) {
        let volume = file.file_name().unwrap().to_str().unwrap().parse().unwrap();
        for (offset, page) in (0..).step_by(4096).zip(fs::read(&file).unwrap().chunks(4096)) {
            let zeros = page.iter().rev().take_while(|&&byte| byte == 0).count();
            let bytes = &page[..page.len() - if zeros > 4 { zeros } else { 0 }];
            let span = Span { offset, len: bytes.len() as u32, checksum: codec::checksum(bytes) };
            places.extend((span.len > 0).then_some(Place { volume, span }));
        }
    }
    places
}

fn sweep(cluster: &Cluster, access_file: &str) -> Vec<u8> {
    let on = |partition| extents(cluster, partition).into_iter().map(move |extent| (partition, extent));
    let wanted: Vec<_> = PARTITIONS.into_iter().flat_map(on).collect();
    block_on(async {
        let thief = tablestack::global::connect(&cluster.access(access_file), DEADLINE).await.unwrap();
        let mut swept = thief.fetch_scattered(&wanted).await.unwrap();
        let site = &thief.read(PARTITIONS[1], GetSites { holders: vec![HolderId(1)] }).await.unwrap()[0];
        for place in pages(cluster) {
            swept.push(thief.get_from(site, place).await.unwrap());
        }
        swept.concat()
    })
}

fn repeated(phrase: &str, times: usize) -> Bytes {
    phrase.repeat(times).into()
}

fn plant_in_a_mailbox_and_in_constants(cluster: &Cluster) {
    cluster.with_client(async |client| {
        let letter = repeated("secret letter", 100);
        client.mailbox("box").send("me", letter.clone()).await?;
        assert_eq!(client.mailbox("box").peek(1).await?.letters[0].body, letter);

        let feeder = Feeder::new(&client, &client.jobs().begin("growing", false).await?);
        feeder.add_constant(ConstantId([1; 16]), repeated("secret constant", 100)).await?;
        feeder.add_constant(ConstantId([2; 16]), repeated("secret of blocks", BLOCK_BYTES / 8)).await?;
        Ok(feeder.flush().await?)
    });
}

/// Both jobs send the same bytes.
fn plant_in_logs_and_in_messages_of_tasks(cluster: &Cluster) {
    let tasks = [
        json!({"id": "printer", "exec": {"argv": ["sh", "-c", "yes secret log | head -n 500"]}}),
        json!({"id": "sender", "sim": {"sends": [{"to": "receiver", "bytes": 900}]}}),
        json!({"id": "receiver", "messages": 1, "sim": {}}),
    ];
    for job in ["first", "second"] {
        cluster.with_job("run", job, tasks.clone()).ok();
        assert_eq!(cluster.run(&["task", "log", job, "printer"]).ok().text(), "secret log\n".repeat(500));
    }
}

#[test]
fn whoever_fetches_all_blob_logs_finds_the_files_and_nothing_private() {
    let cluster = Cluster::start(&["--stores=1", "--replicas=1", "--partitions=1"]);
    let files = [noise(1, 1000), noise(2, 100_000)];
    cluster.put("/small", &files[0]);
    cluster.put("/large", &files[1]);
    plant_in_a_mailbox_and_in_constants(&cluster);
    plant_in_logs_and_in_messages_of_tasks(&cluster);

    for thief in ["worker.toml", "observer.toml"] {
        let swept = sweep(&cluster, thief);
        let has = |bytes: &[u8]| swept.windows(bytes.len()).any(|window| window == bytes);
        assert!(swept.len() > 2 * BLOCK_BYTES && files.iter().all(|file| has(file)));
        let secrets = ["secret letter", "secret constant", "secret of blocks", "secret log"];
        let found: Vec<_> = secrets.into_iter().filter(|secret| has(secret.as_bytes())).collect();
        assert!(found.is_empty(), "{thief} has read {found:?}");
        let mut phrases = HashSet::new();
        let is_unique = swept.windows(PHRASE_BYTES).all(|phrase| phrases.insert(phrase));
        assert!(is_unique, "a task's message is in plain text, or a keystream was used twice");
    }
}
