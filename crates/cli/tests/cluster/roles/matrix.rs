//! Every role against every operation. What is expected comes from the tables in `docs/security.md`, and
//! never from the code that decides.

use super::{Line, block_on, call};
use crate::driving::FOR_EVER;
use crate::harness::Cluster;
use bytes::Bytes;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_kernel::OS;
use tablestack_net::{ConnectError, Role, Service};
use tablestack_protocol::cluster::GetMap;
use tablestack_protocol::exchange::{Exchange, Outcome, Report, SessionProof, SessionRefusal, WorkerKey};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::frames::Ask;
use tablestack_protocol::procedure::{Answer, CallId, Invocation, Signature};
use tablestack_protocol::tasks::TaskFilter;
use tablestack_protocol::volumes::Secret;
use tablestack_protocol::{Epoch, Misuse, PartitionId, Path, Refusal, SessionId, Stamp, Time, codec};

const SECURITY: &str = include_str!("../../../../../docs/security.md");
/// What is allowed is refused here for another reason, and so does nothing.
const NOWHERE: PartitionId = PartitionId(9999);

/// Each operation that the page names, with the roles that its row lists.
fn documented() -> BTreeMap<&'static str, Vec<Role>> {
    let rows = SECURITY.lines().filter_map(|line| match line.split('|').collect::<Vec<_>>()[..] {
        [_, _, roles, operations, _] => {
            let roles: Result<Vec<Role>, _> = roles.split(',').map(|role| role.trim().parse()).collect();
            Some((roles.ok()?, operations))
        }
        _ => None,
    });
    let each = |(roles, names): (Vec<Role>, &'static str)| {
        names.split('`').skip(1).step_by(2).map(move |name| (name, roles.clone()))
    };
    rows.flat_map(each).collect()
}

/// One request of every kind. A procedure's arguments are all zeros, unless they decide.
fn requests() -> Vec<(&'static str, Ask)> {
    let transact = |ops| call(NOWHERE, Invocation::new(None, &Transact { ops }), Bytes::new());
    let procedures = OS.procedures().iter().map(|listed| {
        let Signature { id, name, .. } = listed.signature;
        let zeros = Invocation([&codec::encode(&(None::<CallId>, id))[..], &[0; 256]].concat().into());
        let ask = match name {
            "Transact" => {
                transact(vec![stat(), FileOp::Delete { path: "/a".parse().unwrap(), recursive: true }])
            }
            _ if listed.is_call => call(NOWHERE, zeros, Bytes::new()),
            _ => Ask::Read { partition: NOWHERE, read: zeros, wait_ms: 0 },
        };
        (name, ask)
    });
    let (holder, volume) = Default::default();
    let others = [
        ("Stat", transact(vec![stat()])),
        ("Fetch", Ask::Fetch { partition: NOWHERE, extents: Vec::new() }),
        ("Put", Ask::Put { holder, volume, secret: Secret(0), blocks: Vec::new() }),
        ("Get", Ask::Get { holder, volume, offset: 0, len: 0, checksum: 0, piece: None, cached: None }),
        ("Status", Ask::Status { known_map: 0 }),
    ];
    procedures.chain(others).collect()
}

fn stat() -> FileOp {
    FileOp::Stat { path: "/".parse().unwrap() }
}

#[test]
fn every_role_is_allowed_exactly_the_documented_requests_and_services() {
    let cluster = Cluster::start(&["--workers=0"]);
    for role in Role::ALL {
        let (access, mut documented) = (cluster.issue(role, &format!("a-{role}")), documented());
        let mut expect = |name: &str, is_allowed: bool| {
            let roles = documented.remove(name).unwrap_or_else(|| panic!("add {name} to docs/security.md"));
            assert_eq!(is_allowed, roles.contains(&role), "{role} and {name}");
        };
        block_on(async {
            let mut line = Line::open(&access, Service::Requests).await.unwrap();
            for (name, ask) in requests() {
                expect(name, !matches!(line.ask(ask).await, Err(Refusal::Forbidden { .. })));
            }
            for service in
                [Service::Replication, Service::Queries, Service::SqlLogin, Service::Tunnel, Service::Backup]
            {
                match Line::open(&access, service).await {
                    Err(ConnectError::Refused(Refusal::Forbidden { .. })) => {
                        expect(&format!("{service:?}"), false)
                    }
                    opened => expect(&format!("{service:?}"), opened.map(|_| true).unwrap()),
                }
            }
        });
        assert_eq!(documented, BTreeMap::new(), "these do not exist");
    }
}

#[test]
fn commands_and_sql_succeed_for_the_roles_that_may_and_tell_the_others_why_not() {
    use Role::{Admin, Observer, Submitter, Worker};
    let cluster = Cluster::start(&[]);
    let tasks = [json!({"id": "task", "sim": {"writes": [{"path": "/made", "bytes": 3_000_000}]}})];
    cluster.with_job("run", "done", tasks).ok();
    cluster.with_job("submit", "long", [json!({"id": "task", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    // A holder that was slow to take the file gets its copy later.
    cluster.await_health();
    let (done, long) = (cluster.path("done.jsonl"), cluster.path("long.jsonl"));
    let (watchers, submitters) = (&[Observer, Submitter, Admin][..], &[Submitter, Admin][..]);
    let commands: [(&[&str], &[Role]); 16] = [
        (&["status"], &[Observer, Worker, Submitter, Admin]),
        (&["fs", "get", "/made", "-"], &[Observer, Worker, Submitter, Admin]),
        (&["fs", "ls", "/"], &[Observer, Worker, Submitter, Admin]),
        (&["job", "list"], watchers),
        (&["task", "explain", "done", "task"], watchers),
        (&["verify", &done, "--name", "done"], watchers),
        (&["sql", "select * from tasks"], watchers),
        (&["sql", "--psql", "-c", "select * from jobs"], watchers),
        (&["fs", "put", &done, "/ROLE"], &[Worker, Submitter, Admin]),
        (&["mail", "send", "box", "hello"], &[Worker, Submitter, Admin]),
        (&["submit", &long, "--name", "ROLE-1"], submitters),
        (&["submit", &long, "--name", "ROLE-2"], submitters),
        (&["job", "cancel", "ROLE-1"], submitters),
        (&["sql", "call cancel_job('ROLE-2')"], submitters),
        (&["node", "undrain", "store-1"], &[Admin]),
        (&["credentials", "revoke", "observer-0123456789abcdef"], &[Admin]),
    ];
    for role in [Observer, Worker, Submitter, Admin] {
        let name = format!("a-{role}");
        cluster.issue(role, &name);
        for (command, roles) in commands {
            // Those who could not submit try to cancel another's job.
            let own = |word: &str| match submitters.contains(&role) {
                true => word.replace("ROLE", role.name()),
                false => {
                    word.replace("ROLE-1", "long").replace("ROLE-2", "long").replace("ROLE", role.name())
                }
            };
            let mut words = vec!["--timeout=120".to_string()];
            words.extend(command.iter().map(|word| own(word)));
            let outcome = cluster.run_as(&name, &words.iter().map(String::as_str).collect::<Vec<_>>());
            match roles.contains(&role) {
                true => outcome.ok(),
                false => outcome.fails(1, &format!("{role} credentials may not")),
            };
        }
    }
    cluster
        .run_as("a-submitter", &["sql", "call drain_worker('any')"])
        .fails(1, "may not change the cluster");
    cluster.run_as("a-observer", &["sql", "call retry_job('long')"]).fails(1, "may not submit");
    cluster.run_as("a-submitter", &["worker"]).fails(2, "may not run tasks");
    assert_eq!(cluster.run(&["job", "show", "long", "--json"]).json()["state"], "running");
}

#[test]
fn a_worker_cannot_finish_anothers_task_even_with_the_same_credential() {
    let cluster = Cluster::start(&["--stores=1", "--partitions=1", "--workers=1"]);
    cluster.with_job("submit", "long", [json!({"id": "task", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    cluster.await_state("long", "task", "running");
    let access = cluster.access("worker.toml");
    let answers: Vec<Answer> = cluster.with_client(async |client| {
        let (job, from, filter) = (client.jobs().get("long").await?.id, 0, TaskFilter::All);
        let page =
            client.read(PartitionId(1), tablestack_protocol::tasks::ListTasks { job, from, filter }).await?;
        let victim = SessionId { worker: page.tasks[0].worker.unwrap(), stay: 1 };
        let outcome = Some(Outcome::Done { result: [0; 32] });
        let reports =
            vec![Report { lease_id: 0, part: 0, effects: Default::default(), outcome, worked: None }];
        let finish = Exchange {
            session: victim,
            opening: None,
            lent: 0,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        };
        let (key, mut line) = (WorkerKey(7), Line::open(&access, Service::Requests).await?);
        let own_session = SessionProof { session: SessionId { worker: key.worker(), stay: 1 }, key };
        let mut answers = Vec::new();
        for proof in [Bytes::new(), codec::encode(&key), codec::encode(&own_session)] {
            answers.push(line.ask(call(PartitionId(1), Invocation::new(None, &finish), proof)).await);
        }
        let look = Invocation::new(None, &Transact { ops: vec![stat()] });
        let steal_assignments = call(PartitionId(1), look, codec::encode(&key));
        answers.push(line.ask(steal_assignments).await);
        Ok(answers)
    });
    assert_eq!(answers[..3], vec![Err(SessionRefusal::NotYours.into()); 3]);
    assert_eq!(answers[3..], [Err(Misuse::NeedlessProof.into())]);
    assert_eq!(cluster.explain("long", "task")["state"], "running");
}

#[test]
fn an_observer_cannot_send_the_clock_or_the_epoch_to_their_ends() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let access = cluster.issue(Role::Observer, "watcher");
    let stamp = Stamp { time: Time(u64::MAX), epoch: Epoch(u64::MAX), lead_micros: 0 };
    let read = Ask::Read { partition: PartitionId::MAP, read: Invocation::new(None, &GetMap), wait_ms: 0 };
    block_on(async {
        Line::open(&access, Service::Requests).await.unwrap().ask_stamped(stamp, read).await.unwrap()
    });
    let Stamp { time, epoch, .. } = cluster.with_client(async |client| {
        client.files().stat(&"/".parse().unwrap()).await?;
        Ok(client.stamp())
    });
    assert!(time.0 < u64::MAX / 2 && epoch.0 < u64::MAX / 2);
}

#[test]
fn no_credential_but_a_stores_moves_the_clock_or_the_epoch() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let mut session = cluster.session();
    for (count, role) in (1..).zip([Role::Worker, Role::Submitter, Role::Observer, Role::Admin]) {
        let access = cluster.issue(role, &format!("lying-{role}"));
        let now = cluster.with_client(async |client| Ok(client.stamp()));
        let in_an_hour = now.time.after(Duration::from_secs(3600));
        for stamp in [Stamp { epoch: Epoch(u64::MAX), ..now }, Stamp { time: in_an_hour, ..now }] {
            let look = Transact { ops: vec![FileOp::Stat { path: Path::root() }] };
            let id = Some(CallId { at: now.time, nonce: rand::random() });
            let call = call(PartitionId(1), Invocation::new(id, &look), Bytes::new());
            let read =
                Ask::Read { partition: PartitionId::MAP, read: Invocation::new(None, &GetMap), wait_ms: 0 };
            block_on(async {
                let mut line = Line::open(&access, Service::Requests).await.unwrap();
                line.ask_stamped(stamp, read).await.unwrap();
                assert!(matches!(line.ask_stamped(stamp, call).await, Err(Refusal::Ahead { .. })));
            });
        }
        cluster.put(&format!("/{role}"), b"saved");
        assert_eq!(session.query("select count(*) from files"), count.to_string());
        assert!(cluster.with_client(async |client| Ok(client.stamp())).time < in_an_hour);
    }
}
