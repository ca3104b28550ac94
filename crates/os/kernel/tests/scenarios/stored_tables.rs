//! Whoever may query sees every stored table. So each is documented, and none shows a secret.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, MAP, Scenario, write};
use crate::sizes::{HERE, THERE, named};
use bytes::Bytes;
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::exchange::{Effects, Outcome};
use tablestack_protocol::files::Transact;
use tablestack_protocol::growing::{BeginJob, ConstantId, Grow, JobKey, Yield};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::limits::MAX_SECTION_BYTES;
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::programs::{Command, Program};
use tablestack_protocol::tasks::{NewTask, Spec, Submit, Work};
use tablestack_protocol::{JobId, PartitionId, TaskRef};
use tablestack_tables::{Portion, Scan, Table};

const SECRET: &str = "hunter2-hunter2";
const KEY: JobKey = JobKey(0x1234_5678_9abc_def0);
/// A job from a file. [`JOB`] is a growing one.
const FILE_JOB: JobId = JobId(2);

#[test]
fn every_table_and_column_is_documented() {
    for table in OS.catalog() {
        assert!(!table.doc.is_empty(), "table {} has no doc comment", table.name);
        for column in &table.columns {
            assert!(!column.doc.is_empty(), "{}.{} has no doc comment", table.name, column.name);
        }
    }
}

#[test]
fn no_table_shows_a_secret() {
    let scenario = with_secrets_everywhere();
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    let forms = [SECRET.to_owned(), hex(SECRET.as_bytes()), KEY.0.to_string(), hex(&codec::encode(&KEY))];
    for (table, cells) in scenario.databases.iter().flat_map(everything_in) {
        assert!(!forms.iter().any(|form| cells.contains(form)), "{table} shows a secret");
    }

    let shown = everything_in(&scenario.databases[HERE]);
    let hiding_places =
        "tasks sessions mailbags task_sections staged_effects job_values part_growth outbox_batches";
    hiding_places.split(' ').for_each(|table| assert!(!shown[table].is_empty(), "{table} has no rows"));
    assert!(shown["tasks"].contains("visible-command") && shown["tasks"].contains("PASSWORD"));
}

/// All the cells of each table, as text.
pub fn everything_in(database: &Database) -> BTreeMap<&'static str, String> {
    let cells = |table: &Table| {
        let columns: Vec<_> = (0..table.columns.len()).collect();
        let rows = database.scan(Scan { table, columns: &columns, equal: &[], portion: Portion::WHOLE });
        (table.name, rows.map(|row| format!("{row:?}")).collect())
    };
    OS.catalog().iter().map(cells).collect()
}

fn with_secrets_everywhere() -> Scenario {
    let mut scenario = Scenario::new(3);
    scenario.call(MAP, BeginJob { name: "job".into(), key: KEY, user: None, reuses: false }).unwrap();
    scenario.call(MAP, OpenJob { name: "file".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario.settle(&[MAP, HERE, THERE, 3]);
    submit_secrets(&mut scenario);
    let worker = Puppet::hire(&mut scenario, HERE, 16);
    let lease = |scenario: &Scenario, id: &str| {
        worker.leases(scenario).into_iter().find(|lease| lease.id.starts_with(id)).unwrap()
    };

    // Mail goes into a step, full bags, an open bag and an outbox.
    let sender = lease(&scenario, "sender");
    let sends = [vec![mail(HERE, 1)], vec![mail(HERE, 2); 300], vec![mail(THERE, 0)]].concat();
    worker.report(&mut scenario, &sender, 0, Effects { sends, ..Effects::default() }, DONE);
    let stepper = lease(&scenario, "stepper");
    let stepped = Some(Outcome::Stepped { state: SECRET.into() });
    worker.report(&mut scenario, &stepper, 0, Effects::default(), stepped.clone());

    // These effects are staged, and then their commit waits for a name.
    let parked = lease(&scenario, "parked");
    let effects = Effects { sends: vec![mail(HERE, 2)], ..Effects::default() };
    worker.report(&mut scenario, &parked, 0, effects.clone(), None);
    let files = vec![write("/elsewhere/file", false)];
    worker.report(&mut scenario, &parked, 1, Effects { files, ..effects }, stepped);
    assert!(!scenario.databases[HERE].os().files.parked.is_empty());

    let function = worker.leases(&scenario).into_iter().find(|lease| lease.job == JOB).unwrap();
    let yields = Some(Box::new(Yield { value: Some(Body::Inline(SECRET.into())), ..Yield::default() }));
    worker.report(&mut scenario, &function, 0, Effects { yields, ..Effects::default() }, DONE);
    scenario
}

fn submit_secrets(scenario: &mut Scenario) {
    scenario.call(THERE, Transact { ops: vec![write("/elsewhere/first", false)] }).unwrap_err();
    scenario.settle(&[HERE, THERE]);

    let specs = [
        ("sender", Spec::default()),
        ("stepper", Spec { messages: 2, in_steps: true, ..Spec::default() }),
        ("receiver", Spec { messages: 1000, work: program(1), ..Spec::default() }),
        ("long", Spec { work: program(MAX_SECTION_BYTES / 4), ..Spec::default() }),
        ("parked", Spec::default()),
    ];
    let tasks =
        (0..).zip(specs).map(|(number, (id, spec))| NewTask { number, id: id.into(), slots: 1, spec });
    let submit = Submit { job: FILE_JOB, reuses: false, chunk: 0, tasks: tasks.collect(), edges: Vec::new() };
    scenario.call(HERE, submit).unwrap();

    let mut additions = named(HERE, "function", &[0; 12]);
    let call = Encoded::new(&Work::Python { call: SECRET.into(), temporary: Vec::new() });
    additions.tasks.iter_mut().for_each(|task| task.work = call.clone());
    additions.constants = (0..12).map(|id| (ConstantId([id; 16]), Body::Inline(SECRET.into()))).collect();
    scenario.call(HERE, Grow { job: JOB, additions }).unwrap();
}

/// A program with so many secret variables.
fn program(variables: usize) -> Encoded<Work> {
    let env = vec![("PASSWORD".into(), SECRET.into()); variables];
    let command = Command { argv: vec!["visible-command".into()], env, ..Command::default() };
    Encoded::new(&Work::Exec(Box::new(Program { command, ..Program::default() })))
}

fn mail(partition: usize, number: u32) -> Outgoing {
    let to = Receiver::Task(TaskRef { partition: PartitionId(partition as u16), number });
    Outgoing { to, body: Body::Inline(Bytes::from(SECRET)) }
}
