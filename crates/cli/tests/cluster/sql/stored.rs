//! The schema `sys`: every stored table can be read, and none gives a secret away.

use super::Session;
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, noise};
use serde_json::json;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::growing::{Additions, BeginJob, ConstantId, Grow, JobKey, NamedTask};
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{PartitionId, limits};

const SECRET: &str = "open-sesame";
const JOB_KEY: u64 = 0x1234_5678_9abc_def1;
/// The longest value that is rightly shown in hexadecimal is a hash.
const HASH_DIGITS: usize = 64;

/// Each stored table, with all its rows as text.
fn read_everything(session: &mut Session) -> Vec<(String, String)> {
    let tables = session.query("select table_name from information_schema.tables where table_schema = 'sys'");
    tables.lines().map(|table| (table.into(), session.query(&format!("select * from sys.{table}")))).collect()
}

#[test]
fn every_stored_table_is_listed_and_agrees_with_the_views() {
    let cluster = Cluster::with_stuck_night();
    let mut session = cluster.session();
    let catalog = tablestack_views::catalog();
    let stored: Vec<_> = catalog.shapes().iter().filter(|shape| shape.schema == "sys").collect();
    assert_eq!(read_everything(&mut session).len(), stored.len());
    let columns = stored.iter().map(|shape| shape.columns.len()).sum::<usize>().to_string();
    for (query, expected) in [
        ("select count(*) from information_schema.columns where table_schema = 'sys'", columns.as_str()),
        ("select count(*) from columns where table_schema = 'sys'", &columns),
        ("select distinct name from columns where table_schema = 'sys' and position = 1", "partition_id"),
        (
            "select count(*) = count(distinct partition_id), sum(partition_id - partition) from sys.system",
            "t|0",
        ),
        ("select (select count(*) from sys.system) = (select count(*) from partitions)", "t"),
        (
            "select count(*) from tasks t join sys.job_names j on j.name = t.job \
             join sys.tasks s on s.job = j.job and s.id = t.id and s.partition_id = t.partition_id \
             where s.state = t.state and s.attempts = t.attempts",
            "8",
        ),
        (
            "select t.slots, sys.tasks.slots from tasks t, sys.tasks where t.id = 'wide' and sys.tasks.id = 'wide'",
            "99|99",
        ),
        ("select mailbox, sender, partition_id > 0 from sys.mailbox_messages", "box|me|t"),
    ] {
        assert_eq!(session.query(query), expected, "{query}");
    }
    session.fails("select * from loans", "42000");
    session.fails("delete from sys.loans", "25006");
}

#[test]
fn a_lookup_in_a_stored_table_agrees_with_a_scan_and_is_done_where_the_rows_are() {
    let cluster = Cluster::start(&[]);
    cluster.with_job("run", "many", (0..3000).map(|n| json!({"id": format!("t{n}"), "sim": {}}))).ok();
    let mut session = cluster.session();
    for condition in [
        "id = 't77'",
        "id = 'nobody'",
        "job = 1 and number = 5",
        "job = 2",
        "partition_id = 2 and state = 'done'",
        "partition_id <> 2 and partition_id <> 3",
        "partition_id = 99",
    ] {
        let mut ask = |from| {
            session.query(&format!("select id, partition_id from {from} where {condition} order by 1"))
        };
        // A limit keeps the condition away from the scan.
        assert_eq!(ask("sys.tasks"), ask("(select * from sys.tasks limit 1000000)"), "{condition}");
    }
    assert_eq!(session.query("select count(*) from (select id from sys.tasks limit 3)"), "3");
    let plan = session.query("explain select id from sys.tasks where partition_id = 2 and number = 5");
    assert!(plan.contains("partitions=[2]") && plan.contains("number=5"), "{plan}");
}

/// The states are 128 MiB in hexadecimal, and all the queries of a store may have 8.
#[test]
fn a_scan_of_large_cells_stays_within_a_small_limit() {
    const MAILBOXES: usize = (64 << 20) / limits::MAX_STATE_BYTES;
    let cluster = Cluster::start(&["--workers=0", "--partitions=1", "--sql-memory=8M"]);
    cluster.with_client(async |client| {
        for n in 0..MAILBOXES {
            let (mailbox, state) = (format!("box{n}").into(), noise(1, limits::MAX_STATE_BYTES).into());
            let step =
                tablestack_protocol::mail::Step { mailbox, version: 0, consume: 0, state, sends: Vec::new() };
            client.call(PartitionId(1), step).await?;
        }
        Ok(())
    });
    let digits = cluster.session().query("select sum(octet_length(state) - 2) from sys.mailboxes");
    assert_eq!(digits, (2 * MAILBOXES * limits::MAX_STATE_BYTES).to_string());
}

#[test]
fn an_observer_finds_no_secret_in_any_stored_table() {
    let cluster = Cluster::start(&["--slots=4"]);
    submit_secrets(&cluster);
    grow_secrets(&cluster);
    let mut session = cluster.session_with("observer.toml");
    session.await_rows("select count(*) from messages where not in_flight", "202");
    session.await_rows("select count(*) from leases", "2");
    session.await_rows("select count(*) from sys.job_values", "1");
    session.await_rows("select count(*) from tasks where job = 'growing'", "1");
    assert_eq!(session.query("select count(*) from sys.tasks where work like '%TOKEN%<secret>%'"), "2");
    for table in ["mailbags", "task_sections", "blobs"] {
        assert_eq!(session.query(&format!("select count(*) > 0 from sys.{table}")), "t", "{table}");
    }

    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let forms = [SECRET.into(), hex(SECRET.as_bytes()), JOB_KEY.to_string(), format!("{JOB_KEY:x}")];
    for (table, rows) in read_everything(&mut session) {
        assert!(forms.iter().all(|form| !rows.contains(form)), "sys.{table} has a secret:\n{rows:.2000}");
        let digits = |bytes: &str| bytes.chars().take_while(char::is_ascii_hexdigit).count();
        let longest = rows.split("\\x").skip(1).map(digits).max().unwrap_or(0);
        assert!(longest <= HASH_DIGITS, "sys.{table} has bytes that may be a message:\n{rows:.2000}");
        // No file is written, so any extent would be that of a message. Its checksum is all that a fetch needs.
        assert!(!rows.contains("checksum"), "sys.{table} has an extent:\n{rows:.2000}");
    }
    assert_eq!(session.query("select distinct checksum from sys.blobs"), "<secret>");
}

/// Programs with a secret in `env`, which run, wait, or need sections; and messages in a row, in full bags and on disk.
fn submit_secrets(cluster: &Cluster) {
    let sleep = |value: &str| json!({"argv": ["sleep", "3600"], "env": {"TOKEN": value}});
    let mut sends = vec![json!({"to": "receiver", "bytes": 100}); 200];
    sends.extend([json!({"to": "receiver", "bytes": 40}), json!({"to": "receiver", "bytes": 50_000})]);
    let long = SECRET.repeat(limits::MAX_SECTION_BYTES / SECRET.len() + 1);
    let tasks = [
        json!({"id": "running", "exec": sleep(SECRET)}),
        json!({"id": "waiting", "after": ["running"], "exec": sleep(SECRET)}),
        json!({"id": "long", "after": ["running"], "exec": sleep(&long)}),
        json!({"id": "sender", "sim": {"sends": sends}}),
        json!({"id": "late sender", "sim": {"sleep_ms": FOR_EVER, "sends": [{"to": "receiver", "bytes": 1}]}}),
        json!({"id": "receiver", "messages": 203, "sim": {}}),
    ];
    cluster.with_job("submit", "secrets", tasks).ok();
}

/// A growing job, with a secret in its key, in a constant and in a call.
fn grow_secrets(cluster: &Cluster) {
    let task = NamedTask {
        id: "call".into(),
        slots: 99,
        priority: 0,
        retries: 0,
        after: Vec::new(),
        reads: Default::default(),
        work: Encoded::new(&Work::Python { call: SECRET.into(), temporary: Vec::new() }),
        needs: Default::default(),
        terms: Default::default(),
    };
    let constants = vec![(ConstantId::of(SECRET.as_bytes()), Body::Inline(SECRET.into()))];
    cluster.with_client(async |client| {
        let job = client
            .call(
                PartitionId::MAP,
                BeginJob { name: "growing".into(), key: JobKey(JOB_KEY), user: None, reuses: false },
            )
            .await?;
        let additions = Additions { constants, tasks: vec![task] };
        Ok(client.call(job.partitions[0], Grow { job: job.id, additions }).await?)
    });
}
