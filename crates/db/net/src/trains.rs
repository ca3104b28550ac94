//! One acknowledgement for a whole train of huge segments.
//!
//! TCP acknowledges every second segment to a reader that keeps up, but nothing while unread bytes narrow its window. Links
//! with huge packets are tunnels in software, on which an acknowledgement costs half as much as a full packet. So there the
//! bytes stay in the socket until their write has ended. A write is [corked](crate::stream), so only its last segment is short.
//!
//! A sender may itself be waiting for an acknowledgement. Hence a train is given up after a short silence, and later ones
//! are shorter. `journal/the-wire.md` has the figures.

use nix::sys::socket::{getsockopt, sockopt};
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, ioctl_fionread};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// With smaller segments the system's own offloads do this work, and a sender waits for acknowledgements much sooner.
const HUGE_SEGMENT_BYTES: usize = 32 << 10;
/// IPv4's header, TCP's and its timestamps.
const OVERHEAD_BYTES: usize = 52;
/// A sender that has been idle sends ten unacknowledged.
const MOST_SEGMENTS: usize = 8;
/// One read takes so much, and the rest of the last segment.
const MOST_BYTES: usize = 512 << 10;
const SILENCE: Duration = Duration::from_millis(2);
/// After a silence, so many trains must arrive to make up for the segment that it has cost.
const TRAINS_A_SEGMENT: usize = 8;

pub(crate) struct Trains {
    segment_bytes: usize,
    /// How many segments may be left unread, times [`TRAINS_A_SEGMENT`].
    patience: usize,
    /// The bytes of a train that has begun, and the end of the silence that it is allowed.
    held: Option<(usize, Pin<Box<Sleep>>)>,
}

impl Trains {
    /// If the socket's packets are huge.
    pub fn of(socket: &TcpStream) -> Option<Trains> {
        let mtu = usize::try_from(getsockopt(socket, sockopt::IpMtu).ok()?).ok()?;
        (mtu >= HUGE_SEGMENT_BYTES).then(|| Trains::new(mtu - OVERHEAD_BYTES))
    }

    fn new(segment_bytes: usize) -> Trains {
        Trains { segment_bytes, patience: MOST_SEGMENTS * TRAINS_A_SEGMENT, held: None }
    }

    /// Reads a train in one system call. It is empty at the end of the stream.
    pub fn poll_read(&mut self, socket: &TcpStream, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        let mut seen = 0;
        while socket.poll_read_ready(context)?.is_ready() {
            let mut train = None;
            // Whatever is there is read or held, so the socket is not ready again until more comes.
            let _ = socket.try_io(Interest::READABLE, || {
                train = self.read_or_hold(socket, &mut seen).transpose();
                match &train {
                    Some(Ok(train)) if train.len() >= MOST_BYTES => Ok(()),
                    _ => Err(io::ErrorKind::WouldBlock.into()),
                }
            });
            if let Some(train) = train {
                return Poll::Ready(train);
            }
        }
        let Some((bytes, silence)) = &mut self.held else { return Poll::Pending };
        ready!(silence.as_mut().poll(context));
        let bytes = *bytes;
        self.patience = self.patience.saturating_sub(TRAINS_A_SEGMENT);
        self.read(socket, bytes).transpose().map_or(Poll::Pending, Poll::Ready)
    }

    /// A socket that has closed or failed stays ready though nothing more comes, which `seen` shows.
    fn read_or_hold(&mut self, socket: &TcpStream, seen: &mut usize) -> io::Result<Option<Vec<u8>>> {
        let (bytes, segment) = (ioctl_fionread(socket)? as usize, self.segment_bytes);
        let has_grown = bytes > std::mem::replace(seen, bytes);
        if has_grown && bytes.is_multiple_of(segment) && bytes / segment < self.patience / TRAINS_A_SEGMENT {
            let (held, silence) = self.held.get_or_insert_with(|| (0, Box::pin(sleep(SILENCE))));
            *held = bytes;
            silence.as_mut().reset(Instant::now() + SILENCE);
            return Ok(None);
        }
        if bytes > segment {
            self.patience = (self.patience + 1).min(MOST_SEGMENTS * TRAINS_A_SEGMENT);
        }
        self.read(socket, bytes.clamp(1, MOST_BYTES.next_multiple_of(segment)))
    }

    fn read(&mut self, socket: &TcpStream, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.held = None;
        let mut train = Vec::with_capacity(bytes);
        match rustix::io::read(socket, spare_capacity(&mut train)) {
            Err(Errno::AGAIN) => Ok(None),
            read => Ok(Some(read.map(|_| train)?)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use std::io::Write;

    const SEGMENT: usize = 100;

    fn pair() -> (std::net::TcpStream, TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let near = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (far, _) = listener.accept().unwrap();
        near.set_nodelay(true).and(far.set_nonblocking(true)).unwrap();
        (near, TcpStream::from_std(far).unwrap())
    }

    /// Never leaves the runtime idle, so its paused clock stands still.
    async fn read_unless_held(trains: &mut Trains, socket: &TcpStream, bytes: usize) -> Option<usize> {
        while trains.held.as_ref().is_none_or(|held| held.0 != bytes) {
            if let Poll::Ready(read) = poll_fn(|context| Poll::Ready(trains.poll_read(socket, context))).await
            {
                return Some(read.unwrap().len());
            }
            tokio::task::yield_now().await;
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn full_segments_wait_for_a_short_one_or_for_a_whole_train_or_for_the_end() {
        let ((mut near, far), mut trains) = (pair(), Trains::new(SEGMENT));
        let steps =
            [(100, 100, false), (200, 300, false), (7, 307, true), (700, 700, false), (100, 800, true)];
        for (written, unread, is_read) in steps.into_iter().chain([(100, 100, false)]) {
            near.write_all(&vec![0; written]).unwrap();
            assert_eq!(read_unless_held(&mut trains, &far, unread).await, is_read.then_some(unread));
        }
        drop(near);
        assert_eq!(read_unless_held(&mut trains, &far, 0).await, Some(100));
        assert_eq!(read_unless_held(&mut trains, &far, 0).await, Some(0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_that_keeps_falling_silent_is_soon_not_waited_for() {
        let ((mut near, far), mut trains) = (pair(), Trains::new(SEGMENT));
        for silences in 0..MOST_SEGMENTS {
            near.write_all(&[0; 2 * SEGMENT]).unwrap();
            let read = read_unless_held(&mut trains, &far, 2 * SEGMENT).await;
            assert_eq!(read.is_some(), silences >= MOST_SEGMENTS - 2);
            if read.is_none() {
                assert_eq!(
                    poll_fn(|context| trains.poll_read(&far, context)).await.unwrap().len(),
                    2 * SEGMENT
                );
            }
        }
    }
}
