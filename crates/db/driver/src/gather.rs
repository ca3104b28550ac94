//! Getting a block from its whole copy or from the pieces of its [stripe](tablestack_wire::stripes), whichever answers.

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tablestack_wire::stripes::Cut;
use tablestack_wire::volumes::Part;
use tokio::sync::Notify;

/// In which order the parts of a block are asked for. Each turn begins when an earlier one has missed or is slow.
#[derive(Clone, Copy, Default)]
pub struct Order {
    /// The whole copy comes after the first pieces, and not before them.
    pub prefers_pieces: bool,
    /// The piece that comes last of all. By default it is the parity.
    pub spare: Option<u8>,
}

/// `get` gives a part's checked bytes, and may say through `is_slow` that they are overdue. If the block is not to be
/// had, every part has been asked for, and the error has each one that has missed.
pub async fn gather<E, F: Future<Output = Result<Bytes, E>>>(
    cut: Cut,
    order: Order,
    is_slow: &Notify,
    get: impl Fn(Part) -> F,
) -> Result<Bytes, Vec<(Part, E)>> {
    if cut.width() == 0 {
        return get(None).await.map_err(|miss| vec![(None, miss)]);
    }
    let spare = Some(order.spare.unwrap_or(cut.width()));
    let mut turns = [vec![None], cut.parts().skip(1).filter(|&part| part != spare).collect(), vec![spare]];
    turns.swap(0, order.prefers_pieces.into());
    let (mut turns, mut answers) = (turns.into_iter(), FuturesUnordered::new());
    let (mut pieces, mut misses) = (vec![None; usize::from(cut.width()) + 1], Vec::new());
    loop {
        answers.extend(turns.next().into_iter().flatten().map(|part| get(part).map(move |got| (part, got))));
        loop {
            let answer = tokio::select! {
                biased;
                answer = answers.next() => answer,
                () = is_slow.notified(), if turns.len() > 0 => break,
            };
            match answer {
                Some((None, Ok(block))) => return Ok(block),
                Some((Some(index), Ok(piece))) => pieces[usize::from(index)] = Some(piece),
                Some((part, Err(miss))) => break misses.push((part, miss)),
                None if turns.len() > 0 => break,
                None => return Err(misses),
            }
            if let Some(block) = cut.join(&pieces) {
                return Ok(block);
            }
        }
    }
}

/// Whether a block cannot be had without these parts, each of which is named once.
pub fn rules_out(cut: Cut, parts: impl Iterator<Item = Part>) -> bool {
    let parts = Vec::from_iter(parts);
    parts.contains(&None) && (cut.width() == 0 || parts.len() > 2)
}
