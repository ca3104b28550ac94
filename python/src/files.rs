//! Open files, and transactions on files.

use crate::errors::{existing_path, path};
use crate::runtime::Home;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use tablestack_client::Error;
use tablestack_client::files::{self, File};
use tablestack_client::task::Owned;
use tablestack_protocol::files::{FileOp, Node, VersionId};
use tablestack_protocol::limits::BLOCK_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream, ReadBuf};

/// The size, which a directory lacks; the inode; and when it was written, in seconds since 1970.
pub type Stat = (Option<u64>, u64, f64);

pub fn stat(node: &Node) -> Stat {
    (node.content.as_ref().map(|content| content.size()), node.inode.0, node.created_at.0 as f64 / 1e6)
}

/// One version of a file.
#[pyclass(frozen, module = "tablestack._native")]
pub struct Reader {
    pub home: Home,
    pub file: File,
    pub version: VersionId,
    #[pyo3(get)]
    pub stat: Stat,
}

#[pymethods]
impl Reader {
    #[getter]
    fn size(&self) -> u64 {
        self.file.size()
    }

    fn read<'py>(&self, python: Python<'py>, start: u64, end: u64) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(python, &self.home.wait(python, self.file.read(start..end))?))
    }
}

/// A file that appears when it is committed, and not at all if this is dropped before.
#[pyclass(module = "tablestack._native")]
pub struct Writer {
    home: Home,
    /// It is out while a write is under way, so that a file with a hole in it cannot be committed.
    open: Option<(DuplexStream, Owned<Result<(), Error>>)>,
    committed: Arc<AtomicBool>,
}

/// Follows the pipe, and makes its end an error unless that was meant.
struct Gate(Arc<AtomicBool>);

impl AsyncRead for Gate {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, _: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(if self.0.load(Ordering::Acquire) {
            Ok(())
        } else {
            Err(io::ErrorKind::BrokenPipe.into())
        })
    }
}

impl Writer {
    /// `save` gets all that is written, as it comes.
    pub fn new<F>(home: Home, save: impl FnOnce(Box<dyn AsyncRead + Send + Unpin>) -> F) -> Writer
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        let ((pipe, source), committed) = (tokio::io::duplex(BLOCK_BYTES), Arc::<AtomicBool>::default());
        let saving = home.enter(|| Owned::spawn(save(Box::new(source.chain(Gate(committed.clone()))))));
        Writer { home, open: Some((pipe, saving)), committed }
    }

    fn take(&mut self) -> io::Result<(DuplexStream, Owned<Result<(), Error>>)> {
        self.open.take().ok_or_else(|| io::Error::other("the file is closed, or an earlier write has failed"))
    }
}

#[pymethods]
impl Writer {
    fn write(&mut self, python: Python<'_>, bytes: &[u8]) -> PyResult<()> {
        let (mut pipe, saving) = self.take()?;
        let writing = async {
            match pipe.write_all(bytes).await {
                Ok(()) => Ok((pipe, saving)),
                Err(broken) => saving.await.and(Err(Error::from(broken))),
            }
        };
        self.open = Some(self.home.wait(python, writing)?);
        Ok(())
    }

    fn commit(&mut self, python: Python<'_>) -> PyResult<()> {
        let (pipe, saving) = self.take()?;
        self.committed.store(true, Ordering::Release);
        drop(pipe);
        self.home.wait(python, saving)
    }
}

/// Steps that take effect together, at its commit.
#[pyclass(frozen, module = "tablestack._native")]
pub struct Transaction {
    pub home: Home,
    pub steps: Arc<files::Transaction>,
}

#[pymethods]
impl Transaction {
    /// The writer's commit only adds the step.
    fn create(&self, at: &str, size: u64, replace: bool) -> PyResult<Writer> {
        let (steps, at) = (self.steps.clone(), path(at)?);
        Ok(Writer::new(self.home, |source| async move { steps.write(at, source, size, replace).await }))
    }

    fn expect(&self, at: &str, base: &Reader) -> PyResult<()> {
        self.steps.add(FileOp::ExpectVersion { path: existing_path(at)?, version: base.version });
        Ok(())
    }

    fn rename(&self, source: &str, target: &str) -> PyResult<()> {
        self.steps.add(FileOp::Rename { from: existing_path(source)?, to: path(target)?, replace: true });
        Ok(())
    }

    fn delete(&self, at: &str, recursive: bool) -> PyResult<()> {
        self.steps.add(FileOp::Delete { path: existing_path(at)?, recursive });
        Ok(())
    }

    fn commit(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.steps.commit())
    }
}
