//! No bytes make a decoder panic, or take memory out of proportion to their number.
//!
//! An input's first byte chooses the decoder. What decodes must be sent and received again unchanged.

/// The HTTP port's parser. Its crate would bring the SQL engine along.
#[allow(dead_code)]
#[path = "../../../gateways/web/src/exchange.rs"]
mod http_exchange;

use crate::asks::garble;
use crate::choices::Choices;
use crate::decoders::{BUDGET, Decoder, decode, example, of};
use crate::invent::{Style, invent};
use crate::procedures::{Call, Read};
use bytes::Bytes;
use futures::executor::block_on;
use rand::Rng;
use rand::rngs::SmallRng;
use std::io::Cursor;
use tablestack_engine::SystemMessage;
use tablestack_engine::streams::Fragment;
use tablestack_files::FileMessage;
use tablestack_jobs::{PartOrder, Progressed};
use tablestack_kernel::OS;
use tablestack_mail::MailMessage;
use tablestack_net::{FrameReader, append_frame};
use tablestack_protocol::cluster::StoreStatus;
use tablestack_protocol::exchange::Assignments;
use tablestack_protocol::frames::{Ask, Request, Response, Wait};
use tablestack_protocol::interpreter::{ToInterpreter, ToWorker};
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::roles::Role;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{PartitionId, codec};
use tablestack_replica::PeerMessage;
use tablestack_scheduler::{SchedulerMessage, TaskMail, TurnMessage};
use tokio::io::AsyncReadExt;

const HTTP_REQUEST: &str = "POST /sql?a=%20 HTTP/1.1\r\nhost: here\r\nauthorization: Basic YTpi\r\ncontent-length: 8\r\n\r\nselect 1";

const DECODERS: &[Decoder] = &[
    Decoder { run: request, example: example::<Request> },
    Decoder { run: frames, example: example_frames },
    Decoder { run: http, example: |_| HTTP_REQUEST.into() },
    Decoder { run: invocation, example: example_invocation },
    of::<Response>(),
    of::<StoreStatus>(),
    of::<Work>(),
    of::<PeerMessage>(),
    of::<SystemMessage>(),
    of::<Fragment>(),
    of::<SchedulerMessage>(),
    of::<TaskMail>(),
    of::<TurnMessage>(),
    of::<PartOrder>(),
    of::<Progressed>(),
    of::<FileMessage>(),
    of::<MailMessage>(),
    of::<Assignments>(),
    of::<ToInterpreter>(),
    of::<ToWorker>(),
];

fn decoders() -> impl Iterator<Item = &'static Decoder> + Clone {
    DECODERS.iter().chain(Call::ANSWERS).chain(Read::ANSWERS)
}

pub fn run(input: &[u8]) {
    if let Some((decoder, bytes)) =
        input.split_first().and_then(|(&tag, bytes)| Some((decoders().nth(tag.into())?, bytes)))
    {
        (decoder.run)(bytes);
    }
}

/// Something that decodes, and then a few bytes are changed.
pub fn sample(random: &mut SmallRng) -> Vec<u8> {
    let seed: [u8; 4] = random.random();
    let choices = &mut Choices::new(&seed);
    let among = choices.pick(&[DECODERS.len(), decoders().count()]);
    let tag = choices.below(among);
    let example = (decoders().nth(tag).expect("it is one of them").example)(choices);
    [vec![tag as u8], (0..choices.below(4)).fold(example, |bytes, _| garble(&bytes, choices))].concat()
}

/// Weighing a request looks inside its call.
fn request(bytes: &[u8]) {
    if let Some(Request { ask, .. }) = decode(bytes) {
        weigh(&ask, bytes.len());
    }
}

fn invocation(bytes: &[u8]) {
    let partition = PartitionId::MAP;
    let invocation = Invocation(Bytes::copy_from_slice(bytes));
    weigh(&Ask::Read { partition, read: invocation.clone(), wait_ms: 0 }, bytes.len());
    weigh(
        &Ask::Call { partition, can_wait: Wait::No, proof: Bytes::new(), invocation, blob: Bytes::new() },
        bytes.len(),
    );
}

fn weigh(ask: &Ask, bytes: usize) {
    for role in Role::ALL {
        _ = BUDGET.spend(bytes, role, || OS.weigh(role, ask));
    }
}

fn example_invocation(choices: &mut Choices) -> Vec<u8> {
    let style = Style::new(choices);
    let invocation = match choices.one_in(4) {
        true => invent(choices, style, &|_| Vec::new()).map(|read: Read| read.invocation(None)),
        false => invent(choices, style, &|_| Vec::new()).map(|(id, call): (_, Call)| call.invocation(id)),
    };
    invocation.map(|Invocation(bytes)| bytes.into()).unwrap_or_default()
}

fn example_frames(choices: &mut Choices) -> Vec<u8> {
    let mut stream = Vec::new();
    for _ in 0..3 {
        append_frame(&example::<Request>(choices), &mut stream).expect("it is small");
    }
    stream
}

/// However a stream is cut into reads, it gives the same frames.
fn frames(stream: &[u8]) {
    let receive_all = |cut: usize| {
        let (head, tail) = stream.split_at(cut);
        let (mut reader, mut frames) = (FrameReader::new(AsyncReadExt::chain(head, tail)), Vec::new());
        while let Ok(frame) = block_on(reader.receive_bytes()) {
            frames.push(codec::checksum(frame));
        }
        frames
    };
    let whole = BUDGET.spend(stream.len(), "frames", || receive_all(0));
    assert_eq!(whole, receive_all(codec::checksum(stream) as usize % (stream.len() + 1)));
}

fn http(bytes: &[u8]) {
    let mut exchange = http_exchange::Exchange::new(Cursor::new(bytes.to_vec()));
    let read = async {
        let head = exchange.head().await?;
        exchange.body(&head).await
    };
    _ = BUDGET.spend(bytes.len(), "HTTP", || block_on(read));
}
