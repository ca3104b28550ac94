//! The checks can fail: an honest record passes, and each lie that is put into it is named.

use tablestack_faults::checks::{Promise, check};
use tablestack_faults::faults::Fault;
use tablestack_faults::figures::Figures;
use tablestack_faults::record::{
    Answer, Change, Door, Event, ExecutorsLook, FileCall, How, Inbox, JobOutcome, Node, Reason, SECOND, Seen,
    SqlAnswer, TaskLook, Upset, Version, What,
};

/// Events with labels, by which a test finds them. Each takes a second, and none overlaps the next.
struct Scenario(Vec<(&'static str, Event)>);

fn honest() -> Scenario {
    let tree = [("b", Node::Directory), ("b/a", Node::Directory), ("b/a/f", Node::File(7))];
    let events = [
        ("write", file(FileCall::Write { path: "a/f".into(), size: 5, replace: false }, done())),
        ("replace", file(FileCall::Write { path: "a/f".into(), size: 7, replace: true }, done())),
        ("old read", file(FileCall::Read { size: 5 }, Answer::Refused(Reason::FileChanged))),
        ("stat", stat("a/f", 7)),
        ("move", file(rename("a", "b/a"), Answer::Unknown)),
        ("crossing move", file(rename("b", "b/a/b"), Answer::Refused(Reason::IntoItself))),
        ("read", file(FileCall::Read { size: 7 }, done())),
        ("list", list(&["b"])),
        ("survey", survey(&tree)),
        ("send 1", send(1, Answer::Done(()))),
        ("send 2", send(2, Answer::Done(()))),
        ("send 3", send(3, Answer::Unknown)),
        ("send 4", send(4, Answer::Unavailable)),
        ("first look", peek("in", 0, &[1, 2])),
        ("step", step(0, 10, &[1], Answer::Unknown)),
        ("rival step", step(0, 11, &[1], Answer::Refused(Reason::MailboxChanged))),
        ("second look", peek("in", 10, &[2])),
        ("next step", step(10, 12, &[2], Answer::Done(()))),
        ("last look", peek("in", 12, &[3])),
        ("forwarded", peek("out", 0, &[10, 12])),
        ("acknowledged", job(JobOutcome::Acknowledged)),
        ("ended", ended("right", 0)),
        ("verified", job(JobOutcome::Verified)),
        ("query", What::Query { invariant: "capacity".into(), answer: Answer::Done(0) }),
        ("isolation", What::Isolated { store: 1 }),
        ("witness", What::Witness { store: 1, write: false, answered: true }),
        ("reassignment", What::Reassignment { with_leader: true, complete: true }),
        ("fault", What::Fault(Fault::PauseLeader)),
        ("pulse", What::Pulse { partition: 1, answered: true }),
        ("recovery", What::Recovery { healthy: true }),
        ("task", task("sound", "done", &["x"], &["x"])),
        ("task again", task("sound", "done", &["x"], &["x"])),
        ("doomed task", task("doomed", "failed", &[], &[])),
        ("save", change(How::Replace, 1, Answer::Done(vec![]))),
        ("append", change(How::Append, 2, Answer::Done(vec![]))),
        ("edit", change(How::Edit, 3, Answer::Done(vec![1, 2]))),
        ("open", open(&[1, 2, 3])),
        ("allowed write", write(true)),
        ("revocation", What::Forbidden { credential: "guest".into() }),
        ("forbidden write", write(false)),
        ("expression", expression(rows("3"), rows("3"))),
        ("executors", What::Executors { look: ExecutorsLook::default(), reruns_allowed: false }),
    ];
    let timed = events.into_iter().zip((0..).step_by(2));
    let event = |what, second: u64| Event { began: second * SECOND, ended: (second + 1) * SECOND, what };
    Scenario(timed.map(|((label, what), second)| (label, event(what, second))).collect())
}

impl Scenario {
    fn with(mut self, label: &str, what: What) -> Scenario {
        self.event(label).what = what;
        self
    }

    fn lasting(mut self, label: &str, seconds: u64) -> Scenario {
        let event = self.event(label);
        event.ended = event.began + seconds * SECOND;
        self
    }

    fn without(mut self, label: &str) -> Scenario {
        self.0.retain(|(other, _)| *other != label);
        self
    }

    fn event(&mut self, label: &str) -> &mut Event {
        &mut self.0.iter_mut().find(|(other, _)| *other == label).expect("no such label").1
    }

    fn broken_promises(self) -> Vec<Promise> {
        let record: Vec<_> = self.0.into_iter().map(|(_, event)| event).collect();
        check(&record).iter().map(|violation| violation.promise).collect()
    }

    #[track_caller]
    fn breaks(self, promise: Promise) {
        let broken = self.broken_promises();
        assert!(broken.contains(&promise), "found only {broken:?}");
    }
}

#[test]
fn a_kind_of_call_that_is_seldom_answered_is_named() {
    let lacks_sends = |answered, unanswered| {
        let answers =
            (0..answered).map(|_| Answer::Done(())).chain((0..unanswered).map(|_| Answer::Unavailable));
        let mut figures = Figures::default();
        figures.add(&Vec::from_iter(answers.map(|answer| Event {
            began: 0,
            ended: 1,
            what: send(1, answer),
        })));
        figures.barely_answered().contains(&"mail sends")
    };
    assert!(lacks_sends(0, 0) && lacks_sends(9, 0) && lacks_sends(100, 101));
    assert!(!lacks_sends(100, 100));
}

#[test]
fn an_honest_record_passes() {
    assert_eq!(honest().broken_promises(), []);
}

#[test]
fn a_call_without_an_answer_need_not_take_effect() {
    let unanswered = file(FileCall::Delete { path: "a".into(), recursive: true }, Answer::Unknown);
    let scenario = honest().with("stat", unanswered).with("last look", peek("in", 12, &[]));
    assert_eq!(scenario.broken_promises(), []);
}

#[test]
fn lies_about_files_are_caught() {
    let twice =
        [("a", Node::Directory), ("b", Node::Directory), ("b/a", Node::Directory), ("b/a/f", Node::File(7))];
    let lies = [
        ("stat", stat("a/f", 5)),
        ("survey", survey(&twice[1..3])),
        ("survey", survey(&twice)),
        ("move", file(rename("a", "b/a"), Answer::Unavailable)),
        ("crossing move", file(rename("b", "b/a/b"), done())),
        ("replace", file(FileCall::Write { path: "a/f".into(), size: 7, replace: false }, done())),
        ("read", file(FileCall::Read { size: 7 }, Answer::Refused(Reason::FileChanged))),
        ("list", list(&["b", "f"])),
        ("list", list(&["b", "b"])),
    ];
    for (label, lie) in lies {
        honest().with(label, lie).breaks(Promise::FilesLinearizable);
    }
    let damaged = file(FileCall::Read { size: 7 }, Answer::Broken("other bytes".into()));
    honest().with("read", damaged).breaks(Promise::NeverAWrongAnswer);
    // Only once the move is known to be over must the listing have its new name.
    honest()
        .with("move", file(rename("a", "b/a"), done()))
        .with("list", list(&[]))
        .breaks(Promise::FilesLinearizable);
    honest().without("survey").breaks(Promise::SavedMeansAcknowledged);
}

#[test]
fn lies_about_mail_are_caught() {
    let lies = [
        ("send 4", send(4, Answer::Done(())), Promise::SavedMeansAcknowledged),
        ("last look", peek("in", 12, &[3, 3]), Promise::MailExactlyOnce),
        ("last look", peek("in", 12, &[2, 3]), Promise::MailExactlyOnce),
        ("last look", peek("in", 12, &[3, 4]), Promise::MailExactlyOnce),
        ("last look", peek("in", 12, &[3, 99]), Promise::MailExactlyOnce),
        ("second look", peek("in", 10, &[1, 2]), Promise::MailExactlyOnce),
        ("forwarded", peek("out", 0, &[12]), Promise::MailExactlyOnce),
        ("forwarded", peek("out", 0, &[10, 11, 12]), Promise::MailExactlyOnce),
        ("forwarded", peek("out", 0, &[12, 10]), Promise::MailInOrder),
        ("first look", peek("in", 0, &[1]), Promise::MailboxLinearizable),
        ("second look", peek("in", 0, &[1, 2]), Promise::MailboxLinearizable),
        ("rival step", step(0, 11, &[1], Answer::Done(())), Promise::MailboxLinearizable),
        ("step", step(0, 10, &[1], Answer::Unavailable), Promise::MailboxLinearizable),
        ("last look", peek("in", 10, &[2, 3]), Promise::MailboxLinearizable),
    ];
    for (label, lie, promise) in lies {
        honest().with(label, lie).breaks(promise);
    }
    let swapped =
        honest().with("send 1", send(2, Answer::Done(()))).with("send 2", send(1, Answer::Done(())));
    swapped.breaks(Promise::MailInOrder);
}

#[test]
fn lies_about_jobs_and_the_cluster_are_caught() {
    let refuted = job(JobOutcome::Failed { command: "verify".into(), output: "a task started early".into() });
    let overfull = What::Query { invariant: "capacity".into(), answer: Answer::Done(1) };
    honest().with("ended", ended("wrong", 0)).breaks(Promise::RightResults);
    honest().with("ended", ended("right", 1)).breaks(Promise::NoRerunWithoutLostWorker);
    honest().with("verified", refuted).breaks(Promise::RightResults);
    honest().without("verified").breaks(Promise::SavedMeansAcknowledged);
    honest().with("query", overfull).breaks(Promise::SerializableSnapshots);
    honest().lasting("isolation", 4).breaks(Promise::MinorityRefuses);
    honest().lasting("reassignment", 11).breaks(Promise::ReassignedInTime);
    honest().lasting("pulse", 9).breaks(Promise::RecoversByItself);
    honest().with("recovery", What::Recovery { healthy: false }).breaks(Promise::RecoversByItself);
    let set_aside = What::SetAsideUndamaged { line: "logs/0 is damaged; setting it aside".into() };
    honest().with("recovery", set_aside).breaks(Promise::OnlyDamageIsSetAside);
}

#[test]
fn a_stall_is_charged_to_a_fault_only_from_the_recovery_before_it() {
    // The write has waited for ten seconds when that recovery ends.
    let waited_on_for = |seconds: u64| {
        let mut scenario = honest().with("reassignment", What::Recovery { healthy: true });
        scenario.event("pulse").began = scenario.event("reassignment").ended - 10 * SECOND;
        scenario.lasting("pulse", 10 + seconds)
    };
    assert_eq!(waited_on_for(7).broken_promises(), []);
    waited_on_for(8).breaks(Promise::RecoversByItself);
    waited_on_for(7).with("query", What::Fault(Fault::KillLeader)).breaks(Promise::RecoversByItself);
}

#[test]
fn a_divergence_is_caught_though_it_has_healed() {
    let diverged = What::Diverged { line: "they differ from the leader's".into() };
    honest().with("query", diverged).breaks(Promise::ReplicasAgree);
}

#[test]
fn lies_about_changed_inputs_are_caught() {
    let reader = |upset, [done_before, done_after]: [bool; 2], state: &str, read| What::Reader {
        task: "reader".into(),
        upset,
        done_before,
        done_after,
        state: state.into(),
        read,
    };
    let duel = |states: [&str; 2]| What::Duel { name: "duel".into(), states: states.map(String::from) };
    let (early, meanwhile, late) = ([true, true], [false, true], [false, false]);
    let truths = [
        reader(Upset::Delete, meanwhile, "done", Some(Version::Old)),
        reader(Upset::Replace, meanwhile, "done", Some(Version::New)),
        reader(Upset::Move, late, "failed", None),
        duel(["failed", "done"]),
    ];
    for truth in truths {
        assert_eq!(honest().with("query", truth).broken_promises(), []);
    }
    let lies = [
        reader(Upset::Replace, late, "done", Some(Version::Old)),
        reader(Upset::Replace, early, "done", Some(Version::New)),
        reader(Upset::Replace, late, "failed", None),
        reader(Upset::Replace, early, "done", None),
        reader(Upset::Delete, meanwhile, "failed", None),
        duel(["done", "done"]),
        duel(["failed", "failed"]),
    ];
    for lie in lies {
        honest().with("query", lie).breaks(Promise::TasksSerializable);
    }
}

#[test]
fn lies_about_programs_and_functions_are_caught() {
    let lies = [
        ("task", task("sound", "done", &["x"], &[])),
        ("task", task("sound", "done", &["x"], &["x", "x"])),
        ("task", task("sound", "done", &["x"], &["y"])),
        ("task", task("other", "done", &[], &[])),
        ("task again", task("sound", "done", &["y"], &["y"])),
        ("task again", task("sound", "done", &[], &[])),
        ("doomed task", task("doomed", "failed", &[], &["x"])),
        ("doomed task", task("doomed", "failed", &["x"], &["x"])),
    ];
    for (label, lie) in lies {
        honest().with(label, lie).breaks(Promise::EffectsOnce);
    }
    honest().with("task", task("sound", "failed", &[], &[])).breaks(Promise::RightResults);
    honest().with("doomed task", task("doomed", "done", &[], &[])).breaks(Promise::RightResults);
    let survivor = What::Survivor { job: "programs".into(), id: "sound".into() };
    honest().with("task again", survivor).breaks(Promise::ProcessesEnd);
    let mut rerun = honest();
    let What::Task { look, .. } = &mut rerun.event("task").what else { unreachable!() };
    look.reruns = 1;
    rerun.breaks(Promise::NoRerunWithoutLostWorker);
}

#[test]
fn lies_about_shared_files_are_caught() {
    let lies = [
        ("open", open(&[1, 2])),
        ("open", open(&[])),
        ("open", open(&[1, 3])),
        ("open", open(&[1, 2, 2, 3])),
        ("open", document(None, Answer::Refused(Reason::NotFound))),
        ("edit", change(How::Edit, 3, Answer::Done(vec![1]))),
        ("append", change(How::Append, 2, Answer::Refused(Reason::FileChanged))),
    ];
    for (label, lie) in lies {
        honest().with(label, lie).breaks(Promise::SavesAreSeen);
    }
    // Nobody else is at the file, and the mount has not waited for long.
    for error in [Answer::Refused(Reason::FileChanged), Answer::Unknown, Answer::Broken("other bytes".into())]
    {
        honest().with("open", document(None, error)).breaks(Promise::NeverAWrongAnswer);
    }
    let overtaken = document(None, Answer::Refused(Reason::FileChanged));
    assert_eq!(honest().with("open", overtaken).lasting("edit", 3).broken_promises(), []);
}

#[test]
fn a_kept_save_may_land_late_but_not_over_a_later_change() {
    let kept = Some(Change { how: How::Replace, paragraph: 1 });
    let kept = What::Document { file: 0, door: Door::ImpatientMount, change: kept, answer: Answer::Unknown };
    let late = || honest().with("save", kept.clone()).without("append").with("open", open(&[1]));
    assert_eq!(late().without("edit").broken_promises(), []);
    for how in [How::Replace, How::RenameOver, How::Append, How::Edit] {
        late().with("edit", change(how, 3, Answer::Done(vec![]))).breaks(Promise::SavesAreSeen);
    }
}

#[test]
fn an_unanswered_truncation_may_land_late_but_not_over_a_later_change() {
    let lost = Some(Change { how: How::Replace, paragraph: 1 });
    let lost = What::Document { file: 0, door: Door::ImpatientMount, change: lost, answer: Answer::Unknown };
    let late = || honest().with("save", lost.clone()).with("open", open(&[]));
    // The append began only a second after the rewrite had failed, and a look does not stop the truncation.
    assert_eq!(late().with("edit", open(&[2])).broken_promises(), []);
    for how in [How::Replace, How::RenameOver, How::Append, How::Edit] {
        let later = || late().without("append").with("edit", change(how, 3, Answer::Done(vec![])));
        assert_eq!(later().with("open", open(&[3])).broken_promises(), []);
        later().breaks(Promise::SavesAreSeen);
    }
    // Another append hides that the file was ever empty.
    let hidden =
        || late().with("edit", change(How::Append, 3, Answer::Done(vec![]))).with("open", open(&[3]));
    assert_eq!(hidden().broken_promises(), []);
    hidden().lasting("save", 0).breaks(Promise::SavesAreSeen);
}

#[test]
fn a_rewrite_yields_only_to_a_rival_that_may_have_landed_meanwhile() {
    let refused = |how, paragraph| change(how, paragraph, Answer::Refused(Reason::FileChanged));
    let overtaken =
        || honest().with("save", refused(How::Replace, 1)).lasting("save", 3).without("edit").without("open");
    assert_eq!(overtaken().broken_promises(), []);
    overtaken().with("append", refused(How::Edit, 2)).breaks(Promise::NeverAWrongAnswer);
    overtaken().lasting("save", 1).breaks(Promise::NeverAWrongAnswer);
}

#[test]
fn a_refused_rewrite_has_emptied_the_file_and_then_found_another_machines_bytes() {
    // The file has 9. The rewrite of 1 is refused, and a rival's change of 2 lies within it.
    let refused = |how, seen: &[u64]| {
        let rewrite = change(How::Replace, 1, Answer::Refused(Reason::FileChanged));
        let mut scenario = honest().with("save", rewrite).lasting("save", 3).without("edit");
        let began = scenario.event("save").began;
        let what = change(How::Append, 9, Answer::Done(vec![]));
        scenario.0.push(("more", Event { began: began - 2, ended: began - 1, what }));
        scenario.with("append", change(how, 2, Answer::Done(vec![]))).with("open", open(seen))
    };
    for how in [How::Replace, How::RenameOver, How::Append] {
        assert_eq!(refused(how, &[2]).broken_promises(), []);
        // It has wiped the rival's bytes, and so had no reason to yield.
        refused(how, &[]).breaks(Promise::SavesAreSeen);
        refused(how, &[1]).breaks(Promise::SavesAreSeen);
    }
    // It has not emptied the file.
    refused(How::Append, &[9, 2]).breaks(Promise::SavesAreSeen);
}

#[test]
fn a_rewrite_wipes_no_append_that_has_followed_its_truncation() {
    // The first look finds the file emptied and appended to, and the second finds only the rewrite.
    let slow = || honest().lasting("save", 5).with("edit", open(&[2])).with("open", open(&[1]));
    // The rewrite may have emptied the file only after the first look.
    assert_eq!(slow().broken_promises(), []);
    let mut wiped = slow();
    let (began, ended) = (wiped.event("save").began, wiped.event("append").began);
    let mut add = |what, began, ended| wiped.0.push(("more", Event { began, ended, what }));
    add(change(How::Append, 9, Answer::Done(vec![])), began - 2, began - 1);
    add(open(&[]), ended - 2, ended - 1);
    wiped.breaks(Promise::SavesAreSeen);
}

#[test]
fn a_write_with_a_revoked_credential_is_caught() {
    honest().with("forbidden write", write(true)).breaks(Promise::RightsHold);
}

fn task(id: &str, state: &str, result: &[&str], letters: &[&str]) -> What {
    let marks = |marks: &[&str]| marks.iter().map(ToString::to_string).collect();
    let traces = [("result".into(), marks(result)), ("letter".into(), marks(letters))].into();
    let (job, doomed) = ("functions".into(), id == "doomed");
    let look = TaskLook { job, id: id.into(), doomed, state: state.into(), reruns: 0, traces };
    What::Task { look, reruns_allowed: false }
}

fn document(change: Option<Change>, answer: Answer<Vec<u64>>) -> What {
    What::Document { file: 0, door: Door::PatientMount, change, answer }
}

fn change(how: How, paragraph: u64, answer: Answer<Vec<u64>>) -> What {
    document(Some(Change { how, paragraph }), answer)
}

fn open(paragraphs: &[u64]) -> What {
    document(None, Answer::Done(paragraphs.into()))
}

fn write(answered: bool) -> What {
    What::Write { credential: "guest".into(), answered }
}

fn file(call: FileCall, answer: Answer<Seen>) -> What {
    What::File { arena: 0, call, answer }
}

fn done() -> Answer<Seen> {
    Answer::Done(Seen::Nothing)
}

fn rename(from: &str, to: &str) -> FileCall {
    FileCall::Rename { from: from.into(), to: to.into(), replace: false }
}

fn stat(path: &str, size: u64) -> What {
    file(FileCall::Stat { path: path.into() }, Answer::Done(Seen::Node(Node::File(size))))
}

fn list(names: &[&str]) -> What {
    file(FileCall::List, Answer::Done(Seen::Names(names.iter().map(ToString::to_string).collect())))
}

fn survey(tree: &[(&str, Node)]) -> What {
    file(
        FileCall::Survey,
        Answer::Done(Seen::Tree(tree.iter().map(|&(path, node)| (path.into(), node)).collect())),
    )
}

fn send(body: u64, answer: Answer<()>) -> What {
    What::Send { mailbox: "in".into(), sender: "sender".into(), body, answer }
}

fn peek(mailbox: &str, state: u64, letters: &[u64]) -> What {
    let inbox = Inbox { state, letters: letters.into(), waiting: letters.len() as u64 };
    What::Peek { mailbox: mailbox.into(), answer: Answer::Done(inbox) }
}

fn step(from: u64, to: u64, consumed: &[u64], answer: Answer<()>) -> What {
    What::Step {
        mailbox: "in".into(),
        from,
        to,
        consumed: consumed.into(),
        forward: Some("out".into()),
        answer,
    }
}

fn job(outcome: JobOutcome) -> What {
    What::Job { name: "night".into(), outcome }
}

fn ended(digest: &str, reruns: u64) -> What {
    let (state, digest, expected) = ("done".into(), digest.into(), "right".into());
    job(JobOutcome::Ended { state, tasks: 9, reruns, reruns_allowed: false, digest, expected })
}

#[test]
fn lies_about_expressions_and_executors_are_caught() {
    for theirs in [rows("3"), SqlAnswer::Error { state: "22003".into() }] {
        honest().with("expression", expression(rows("2"), theirs)).breaks(Promise::PostgresAnswer);
    }
    for (stranded, killed, unwithdrawn) in [(1, 0, 0), (0, 1, 0), (0, 0, 1)] {
        let look = ExecutorsLook { stranded, killed, unwithdrawn };
        honest()
            .with("executors", What::Executors { look, reruns_allowed: false })
            .breaks(Promise::StandardExecutor);
    }
}

fn expression(ours: SqlAnswer, theirs: SqlAnswer) -> What {
    What::Expression { query: "select 2.7::int".into(), ours, theirs }
}

fn rows(row: &str) -> SqlAnswer {
    SqlAnswer::Rows(vec![row.into()])
}

#[test]
fn holders_may_be_out_of_reach_only_for_a_read_while_the_last_copies_are_away() {
    let missed = |call| honest().with("read", file(call, Answer::OutOfReach("no answer".into())));
    let away_for = |scenario: Scenario, seconds| {
        scenario.with("old read", What::LastCopiesAway).lasting("old read", seconds)
    };
    let read = || missed(FileCall::Read { size: 7 });
    assert_eq!(away_for(read(), 9).broken_promises(), []);
    away_for(read(), 8).breaks(Promise::NeverAWrongAnswer);
    read().breaks(Promise::NeverAWrongAnswer);
    let write = missed(FileCall::Write { path: "g".into(), size: 9, replace: false });
    away_for(write, 9).breaks(Promise::NeverAWrongAnswer);
}
