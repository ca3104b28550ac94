//! Senders, and two mailboxes in a row with receivers that compete for each.
//!
//! Every message has a number. A step appends the numbers that it consumes to its mailbox's state, and at
//! the first mailbox forwards the messages to the second. So each state is the whole history of its
//! mailbox, and in the end both must be what the senders were told.

use super::{insist, patient_client, promptly};
use crate::promise::MAIL;
use crate::sim::Sim;
use bytes::Bytes;
use futures::future::{join_all, select};
use rand::Rng;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Error;
use tablestack_client::mail::Delivery;
use tablestack_protocol::Refusal;
use tablestack_protocol::mail::MailRefusal;
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::record::{self, count, ensure};
use tablestack_sim_core::world::LONGEST_DELAY;
use tokio::time::sleep;

/// With most numbers of partitions, these have different homes.
pub const MAILBOXES: [&str; 2] = ["first", "second"];

#[derive(Default)]
struct Book {
    next_number: Cell<u16>,
    /// The numbers that were acknowledged, in order, for each sender.
    saved: RefCell<Vec<Vec<u16>>>,
    in_doubt: RefCell<BTreeSet<u16>>,
    /// The longest state that each mailbox is known to have had.
    states: [RefCell<Bytes>; 2],
}

impl Book {
    fn saved(&self) -> usize {
        self.saved.borrow().iter().map(Vec::len).sum()
    }

    fn see_state(&self, stage: usize, state: &Bytes) {
        let mut known = self.states[stage].borrow_mut();
        ensure!(
            MAIL,
            known.starts_with(state) || state.starts_with(&known),
            "a mailbox has had two histories"
        );
        if state.len() > known.len() {
            *known = state.clone();
        }
    }
}

pub async fn run(sim: &Arc<Sim>) {
    if sim.scenario.mail_senders == 0 {
        return;
    }
    let book = &Book::default();
    book.saved.borrow_mut().resize(sim.scenario.mail_senders, Vec::new());
    let receivers = join_all([0, 0, 1, 1].map(|stage| receive(sim, book, stage)));
    let senders = pin!(async {
        join_all((0..sim.scenario.mail_senders).map(|sender| send(sim, book, sender))).await;
        sleep(LONGEST_DELAY).await;
        let client = patient_client(sim).await;
        let [first, second] = MAILBOXES.map(|name| client.mailbox(name));
        loop {
            let first = insist(MAIL, || first.peek(0)).await;
            let second = insist(MAIL, || second.peek(0)).await;
            if first.waiting == 0 && second.state.len() >= first.state.len() {
                ensure!(
                    MAIL,
                    first.state == second.state && second.waiting == 0,
                    "forwarded mail has changed"
                );
                book.see_state(0, &first.state);
                return judge(book, &first.state);
            }
            sleep(Duration::from_millis(500)).await;
        }
    });
    select(senders, receivers).await;
}

fn body(number: u16) -> Bytes {
    number.to_le_bytes().repeat(if number.is_multiple_of(5) { 400 } else { 1 }).into()
}

async fn send(sim: &Arc<Sim>, book: &Book, sender: usize) {
    let random = &mut sim.random();
    let client = sim.connect(sim.new_process(), Duration::from_secs(pick(random, &[2, 60]))).await;
    let mailbox = client.mailbox(MAILBOXES[0]);
    while sim.is_stormy() {
        sleep(a_while(random, Duration::from_secs(3))).await;
        let first = book.next_number.get();
        book.next_number.set(first + random.random_range(1..=3));
        let numbers = first..book.next_number.get();
        let bodies: Vec<Bytes> = numbers.clone().map(body).collect();
        match promptly(sim, mailbox.send_all(&sender.to_string(), &bodies)).await {
            Ok(()) => book.saved.borrow_mut()[sender].extend(numbers),
            Err(Error::OutcomeUnknown { .. }) => book.in_doubt.borrow_mut().extend(numbers),
            Err(error) => tolerate(&error),
        }
    }
}

async fn receive(sim: &Arc<Sim>, book: &Book, stage: usize) {
    let random = &mut sim.random();
    let client = sim.connect(sim.new_process(), Duration::from_secs(pick(random, &[2, 60]))).await;
    let mailbox = client.mailbox(MAILBOXES[stage]);
    loop {
        let (known, saved) = (book.states[stage].borrow().len(), if stage == 0 { book.saved() } else { 0 });
        let Ok(delivery) = mailbox.receive(random.random_range(1..8)).await.inspect_err(tolerate) else {
            continue;
        };
        let Delivery { state, letters, waiting, .. } = &delivery;
        ensure!(MAIL, state.len() >= known, "a mailbox's state has gone back");
        ensure!(MAIL, state.len() / 2 + *waiting as usize >= saved, "a mailbox lacks mail that was saved");
        book.see_state(stage, state);

        let (mut step, mut state) = (delivery.step(), state.to_vec());
        for letter in letters {
            let number = letter.body.first_chunk().copied().map_or(0, u16::from_le_bytes);
            ensure!(MAIL, letter.body == body(number), "a message has bytes that nobody sent");
            state.extend(number.to_le_bytes());
            if stage == 0 {
                step = step.send(MAILBOXES[1], letter.body.clone());
            }
        }
        let state = Bytes::from(state);
        match mailbox.commit(step.state(state.clone())).await {
            Ok(_) => book.see_state(stage, &state),
            Err(error) if matches!(error.named(), Some(MailRefusal::MailboxChanged(_))) => {
                count("mail: a receiver lost a race")
            }
            Err(error) => tolerate(&error),
        }
        sleep(a_while(random, Duration::from_secs(1))).await;
    }
}

fn tolerate(error: &Error) {
    let excused = error.is_unavailable() || matches!(error, Error::Refused(Refusal::Full(_)));
    ensure!(MAIL, excused, "a request failed: {error}");
}

fn judge(book: &Book, state: &[u8]) {
    let consumed: Vec<u16> = state.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
    let mut unexplained: BTreeSet<u16> = consumed.iter().copied().collect();
    ensure!(MAIL, unexplained.len() == consumed.len(), "a message was consumed twice: {consumed:?}");
    for saved in book.saved.borrow().iter() {
        let arrived: Vec<u16> =
            consumed.iter().copied().filter(|it| saved.binary_search(it).is_ok()).collect();
        ensure!(MAIL, arrived == *saved, "{saved:?} were sent, and {arrived:?} consumed");
        unexplained.retain(|number| saved.binary_search(number).is_err());
    }
    ensure!(
        MAIL,
        unexplained.is_subset(&book.in_doubt.borrow()),
        "some of {unexplained:?} were refused, and arrived"
    );
    record::add("mail: messages consumed exactly once", consumed.len() as u64);
    record::add("mail: messages without an answer", book.in_doubt.borrow().len() as u64);
}
