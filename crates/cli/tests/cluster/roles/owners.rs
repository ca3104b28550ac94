//! Only the credential that opened a job, or an admin's, adds to it or steers it. Nor does anybody add to another's upload.

use super::{Line, block_on, call};
use crate::harness::{Cluster, DEADLINE, Outcome};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Instant;
use tablestack_client::files::{Unreadable, WriteOptions};
use tablestack_client::{Client, Error, Options};
use tablestack_net::{Access, Connector, Role, Service};
use tablestack_protocol::content::{Content, checksum};
use tablestack_protocol::growing::{Additions, ConstantId, Grow};
use tablestack_protocol::jobs::{JobRefusal, OpenJob, PinBlocks, SealJob};
use tablestack_protocol::mail::Body;
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::tasks::Submit;
use tablestack_protocol::volumes::{NoteBlocks, OpenVolume, Place, Placed, Secret, Span};
use tablestack_protocol::{JobId, Misuse, PartitionId};

const MAP: PartitionId = PartitionId::MAP;

async fn connect(access: &Access, seed: u64) -> Client {
    let addresses: Vec<_> = access.stores.iter().map(Into::into).collect();
    let options = Options { timeout: DEADLINE, seed };
    Client::connect(Arc::new(Connector::new(access).unwrap()), &addresses, options).await.unwrap()
}

fn is_not_yours<T>(answer: Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Refused(refusal)) if matches!(refusal.named(), Some(JobRefusal::NotYours(_))))
}

#[test]
fn a_submitter_adds_nothing_to_anothers_job() {
    let cluster = Cluster::start(&["--workers=0"]);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.issue(Role::Submitter, name));
    let admin = cluster.issue(Role::Admin, "root");
    block_on(async {
        let (owner, resumer) = (connect(&alice, 1).await, connect(&alice, 2).await);
        let (stranger, admin) = (connect(&bob, 3).await, connect(&admin, 4).await);

        let growing = owner.jobs().begin("growing", false).await.unwrap();
        let constants = vec![(ConstantId::of(b"true"), Body::Inline(Bytes::from_static(b"false")))];
        let grow = Grow { job: growing.id, additions: Additions { constants, tasks: Vec::new() } };
        for &partition in &growing.partitions {
            assert!(is_not_yours(stranger.call(partition, grow.clone()).await));
            resumer.call(partition, grow.clone()).await.unwrap();
            admin.call(partition, grow.clone()).await.unwrap();
        }

        let file = owner
            .call(MAP, OpenJob { name: "file".into(), block_lines: 1, user: None, reuses: false })
            .await
            .unwrap();
        let (job, hashes, advice) = (file.id, vec![[1; 16]], Default::default());
        let pin = PinBlocks { job, from: 0, hashes, advice, last: true, estimate: None };
        let (chunk, seal) = (empty_chunk(job), SealJob { job, tasks: 0 });
        assert!(is_not_yours(stranger.call(MAP, pin.clone()).await));
        resumer.call(MAP, pin.clone()).await.unwrap();
        for &partition in &file.partitions {
            assert!(is_not_yours(stranger.call(partition, chunk.clone()).await));
            resumer.call(partition, chunk.clone()).await.unwrap();
        }
        assert!(is_not_yours(stranger.call(MAP, seal.clone()).await));
        resumer.call(MAP, seal.clone()).await.unwrap();

        // The same file again changes nothing, whoever sends it.
        stranger.call(MAP, pin).await.unwrap();
        stranger.call(file.partitions[0], chunk).await.unwrap();
        stranger.call(MAP, seal).await.unwrap();
    });
}

#[test]
fn only_its_owner_or_an_admin_steers_a_job() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1"]);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.issue(Role::Submitter, name));
    let submit = |who, verb, name, sim: &str| {
        cluster.run_as(who, &[verb, "--name", name, "--from", &format!(r#"echo '{{"id":"a","sim":{sim}}}'"#)])
    };
    let endless = r#"{"sleep_ms":3600000}"#;
    cluster.run_as("bob", &["job", "show", "last"]).fails(1, "you have none");
    submit("bob", "submit", "his", endless).ok();
    submit("alice", "run", "failed", r#"{"reads":["/missing"]}"#).fails(1, "failed");
    submit("alice", "submit", "hers", endless).ok();
    submit("alice", "submit", "newest", endless).ok();
    let (hers, mut session) = (alice.credential().unwrap().to_string(), cluster.session());
    assert_eq!(session.query("select owner from jobs where job = 'hers'"), hers);

    for command in [
        &["job", "cancel", "hers"][..],
        &["job", "retry", "failed"],
        &["job", "rm", "failed"],
        &["sql", "call cancel_job('hers')"],
        &["sql", "call retry_job('failed')"],
    ] {
        cluster.run_as("bob", command).fails(1, &format!("belongs to {hers}"));
    }
    cluster.run(&["job", "cancel", "last"]).fails(1, "you have none");
    assert_eq!(cluster.run_as("observer", &["job", "show", "last", "--json"]).ok().json()["job"], "newest");
    assert_eq!(cluster.run_as("bob", &["job", "cancel", "last", "--json"]).ok().json()["job"], "his");
    cluster.run_as("bob", &["sql", "call cancel_job('last')"]).ok();
    assert_eq!(session.query("select job from jobs where state = 'cancelled'"), "his");

    cluster.run_as("alice", &["job", "retry", "failed"]).ok();
    for (who, job) in [("alice", "hers"), ("access", "newest")] {
        cluster.run_as(who, &["job", "cancel", job]).ok();
        cluster.run_as(who, &["job", "rm", job]).ok();
    }
    block_on(async {
        let (owner, stranger) = (connect(&alice, 1).await, connect(&bob, 2).await);
        let job = owner.jobs().begin("growing", false).await.unwrap();
        assert_eq!(owner.jobs().get("last").await.unwrap().id, job.id);
        assert!(is_not_yours(stranger.jobs().withdraw(&job, ["task".into()]).await));
        assert!(is_not_yours(stranger.jobs().close(job.id).await));
        owner.jobs().withdraw(&job, ["task".into()]).await.unwrap();
        owner.jobs().close(job.id).await.unwrap();
        owner.jobs().wait(&job, |_| {}).await.unwrap();
        stranger.jobs().close(job.id).await.unwrap();
    });
}

#[test]
fn people_who_share_an_access_file_each_have_their_own_last_job() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let run = |user, arguments: &[&str]| Outcome::of(cluster.command(arguments).env("USER", user), b"");
    for (user, job) in [("ann", "first"), ("ann", "second"), ("ben", "third")] {
        run(user, &["exec", "--timeout=120", "--no-wait", "--name", job, "true"]).ok();
    }
    run("cem", &["job", "cancel", "last"]).fails(1, "you have none");
    assert!(run("ann", &["sql", "call cancel_job('last')"]).stderr.contains("give the job's name"));
    run("ann", &["job", "cancel", "last"]).ok();
    let cancelled = cluster.session().query("select job, submitted_by from jobs where state = 'cancelled'");
    assert_eq!(cancelled, "second|ann");
}

fn empty_chunk(job: JobId) -> Submit {
    Submit { job, reuses: false, chunk: 0, tasks: Vec::new(), edges: Vec::new() }
}

#[test]
fn a_caller_cannot_sign_its_own_call() {
    let cluster = Cluster::start(&["--workers=0"]);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.issue(Role::Submitter, name));
    let forged = Invocation::new(None, &empty_chunk(JobId(1))).signed(alice.credential().unwrap()).unwrap();
    let answer = block_on(async {
        let mut line = Line::open(&bob, Service::Requests).await.unwrap();
        line.ask(call(PartitionId(1), forged, Bytes::new())).await
    });
    assert_eq!(answer, Err(Misuse::NoSuchProcedure.into()));
}

#[test]
fn a_reader_of_a_deleted_file_gets_no_block_that_another_has_put_in_its_place() {
    let cluster = Cluster::start(&["--workers=0"]);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.issue(Role::Submitter, name));
    block_on(async {
        let (owner, stranger) = (connect(&alice, 1).await, connect(&bob, 2).await);
        let (path, forged) = ("/large".parse().unwrap(), vec![2; 100_000]);
        owner.files().write(&path, &vec![1; 100_000][..], WriteOptions::default()).await.unwrap();

        let content = stranger.files().stat(&path).await.unwrap().content.unwrap();
        let Content::Large(striped) = content else { panic!("it is small") };
        stranger.files().delete(&path, false).await.unwrap();
        let (partition, secret) = (striped.stripes[0], Secret(7));
        let opened =
            stranger.call(partition, OpenVolume { lock: secret.lock(), ..OpenVolume::default() }).await;
        let span = Span { offset: 0, len: forged.len() as u32, checksum: checksum(&forged) };
        let block = Placed { place: Place { volume: opened.unwrap().volume, span }, secret };
        let note = NoteBlocks { upload: striped.upload, blocks: vec![(0, block)] };
        // The reader gets the true block until its holders have freed it.
        let began = Instant::now();
        let read = loop {
            let noted = stranger.call(partition, note.clone()).await;
            assert!(
                matches!(noted, Err(Error::Refused(tablestack_protocol::Refusal::UploadExpired))),
                "{noted:?}"
            );
            match owner.files().open_content(&path, Content::Large(striped.clone())).read(0..1).await {
                Ok(read) => assert!(read == [1] && began.elapsed() < DEADLINE),
                failed => break failed,
            }
        };
        assert!(read.as_ref().is_err_and(|error| error.is(Unreadable::Changed(path))), "{read:?}");
    });
}

#[test]
fn a_task_that_could_never_start_is_cancelled_by_its_owner_or_an_admin() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let _ = ["alice", "bob"].map(|name| cluster.issue(Role::Submitter, name));
    let lines = r#"printf '%s\n' '{"id":"a","sim":{}}' '{"id":"b","after":["a"],"sim":{}}'"#;
    cluster.run_as("alice", &["submit", "--name=job", "--from", lines]).ok();
    cluster.run_as("bob", &["task", "cancel", "job", "a"]).fails(1, "admin");
    assert_eq!(cluster.explain("job", "a")["state"], "ready");
    cluster.run_as("alice", &["task", "cancel", "job", "b"]).ok();
    cluster.run(&["task", "cancel", "job", "a"]).ok();
    assert_eq!(cluster.run(&["job", "wait", "job", "--json"]).json()["cancelled"], 2);
}
