//! An interpreter's end of [its line to the worker](tablestack_protocol::interpreter).

use crate::errors::{Raise, path};
use crate::files::Stat;
use crate::job::{Needs, What};
use crate::meter::Meter;
use bytes::Bytes;
use nix::poll::{PollFd, PollFlags, poll};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use pyo3::types::PyBytes;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process;
use tablestack_protocol::growing::{ConstantId, ValueName};
use tablestack_protocol::interpreter::{
    INTERPRETER_VERSION, Look, Looked, Seen, Sequel, ToInterpreter, ToWorker, frame, unframe,
};
use tablestack_protocol::limits::{self, MAX_ID_BYTES};
use tablestack_protocol::{Refusal, codec};

/// After so many milliseconds without a task, an interpreter lets go of what it has kept for the next.
const IDLE_MS: u16 = 2000;

#[pyclass(module = "tablestack._native")]
pub struct Worker {
    meter: Meter,
    reader: BufReader<UnixStream>,
    writer: BufWriter<UnixStream>,
    /// How many bytes of a file are yet to be poured.
    owed: u64,
    /// Whether the present task has a time limit.
    is_timed: bool,
}

/// A task's id, attempt and slots; its call; the size of each of its reads; its values, if they have come with it;
/// and the cluster's format.
type Task<'py> = (String, u32, u32, Bound<'py, PyBytes>, Vec<u64>, Option<Vec<Bound<'py, PyBytes>>>, u8);

#[derive(FromPyObject)]
enum Returned<'py> {
    Bytes(Bound<'py, PyBytes>),
    /// So many bytes are in the file that was asked for.
    InFile(u64),
}

impl Worker {
    fn tell_end(
        &mut self,
        error: Option<String>,
        value: Returned<'_>,
        sequel: Sequel,
        handles_sigterm: bool,
    ) -> io::Result<()> {
        let (bytes, size, is_in_file) = match &value {
            Returned::Bytes(bytes) => (bytes.as_bytes(), bytes.as_bytes().len() as u64, false),
            Returned::InFile(size) => (&[][..], *size, true),
        };
        let usage = self.meter.lap();
        self.tell(&ToWorker::End { error, size, is_in_file, sequel, handles_sigterm, usage })?;
        self.pour(bytes)
    }

    fn tell(&mut self, message: &ToWorker) -> io::Result<()> {
        if self.owed > 0 {
            // The worker would take this message for the file's bytes. An exception might be caught, or ignored.
            let _ = writeln!(
                io::stderr(),
                "a signal's handler or a finalizer has broken into the writing of a file"
            );
            process::exit(1);
        }
        self.writer.write_all(&frame(message))
    }

    fn hear(&mut self) -> io::Result<ToInterpreter> {
        self.writer.flush()?;
        let mut len = [0; 4];
        self.reader.read_exact(&mut len)?;
        let mut frame = vec![0; u32::from_le_bytes(len) as usize];
        self.reader.read_exact(&mut frame)?;
        unframe(&frame).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    fn ask_about(
        &mut self,
        python: Python<'_>,
        at: &str,
        look: Look,
    ) -> PyResult<(u32, Vec<(String, Stat)>)> {
        self.tell(&ToWorker::Look(path(at)?, look))?;
        let answer: Looked = codec::decode(self.hear_bytes(python)?.as_bytes()).map_err(io::Error::other)?;
        let (number, all) = answer.map_err(|error| Refusal::from(error).raise())?;
        let stat = |seen: Seen| (seen.name.into(), (seen.size, seen.inode.0, seen.time.0 as f64 / 1e6));
        Ok((number, all.into_iter().map(stat).collect()))
    }

    fn get<'py>(
        &mut self,
        names: Vec<ValueName>,
        receive: Bound<'py, PyAny>,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let (python, count) = (receive.py(), names.len());
        self.tell(&ToWorker::Get(names))?;
        let hear_value = |_| match python.detach(|| self.hear())? {
            ToInterpreter::File(size) => receive.call1((size,)),
            message => self.bytes_after(python, message).map(Bound::into_any),
        };
        // All must be heard, also after an error.
        let values: Vec<_> = (0..count).map(hear_value).collect();
        values.into_iter().collect()
    }

    fn hear_bytes<'py>(&mut self, python: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        let message = python.detach(|| self.hear())?;
        self.bytes_after(python, message)
    }

    fn bytes_after<'py>(
        &mut self,
        python: Python<'py>,
        message: ToInterpreter,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let ToInterpreter::Bytes(size) = message else {
            return Err(io::Error::other("the worker did not send the bytes that were asked for").into());
        };
        let mut source = (&mut self.reader).take(size);
        let bytes = PyBytes::new_with(python, size as usize, |room| Ok(source.read_exact(room)?));
        if bytes.is_err() {
            // After a `MemoryError` they would be taken for the next message.
            io::copy(&mut source, &mut io::sink())?;
        }
        bytes
    }
}

#[pymethods]
impl Worker {
    /// Takes over standard input, which the caller must then replace.
    #[new]
    fn new() -> io::Result<Worker> {
        let socket = || io::stdin().as_fd().try_clone_to_owned().map(UnixStream::from);
        let mut worker = Worker {
            reader: BufReader::new(socket()?),
            writer: BufWriter::new(socket()?),
            owed: 0,
            is_timed: false,
            meter: Meter::default(),
        };
        worker.tell(&ToWorker::Hello { version: INTERPRETER_VERSION })?;
        // A worker of another version may send nothing until it has heard this.
        worker.writer.flush()?;
        Ok(worker)
    }

    /// `None` if the worker has hung up. It calls `when_idle` if it has to wait for long.
    fn next<'py>(&mut self, when_idle: Bound<'py, PyAny>) -> PyResult<Option<Task<'py>>> {
        let python = when_idle.py();
        let is_idle = python.detach(|| {
            self.writer.flush()?;
            // Asleep in `read`, it would also be woken when the worker takes what it has just written.
            let line = PollFd::new(self.reader.get_ref().as_fd(), PollFlags::POLLIN);
            io::Result::Ok(self.reader.buffer().is_empty() && poll(&mut [line], IDLE_MS) == Ok(0))
        });
        if is_idle? {
            when_idle.call0()?;
        }
        let next = python
            .detach(|| if self.reader.fill_buf()?.is_empty() { Ok(None) } else { self.hear().map(Some) });
        match next? {
            Some(ToInterpreter::Run { id, attempt, slots, call, sizes, values, format, is_timed }) => {
                self.is_timed = is_timed;
                let values = values.map(|all| all.iter().map(|value| PyBytes::new(python, value)).collect());
                Ok(Some((id.into(), attempt, slots, PyBytes::new(python, &call), sizes, values, format.0)))
            }
            _ => Ok(None),
        }
    }

    /// Starts or stops the clock of the task's time limit, if it has one.
    fn set_clock(&mut self, runs: bool) -> io::Result<()> {
        let news = if runs { ToWorker::Begins } else { ToWorker::TidiesUp };
        if self.is_timed { self.tell(&news).and_then(|()| self.writer.flush()) } else { Ok(()) }
    }

    /// Each is `bytes`, or what `receive` makes of a file of that size on the hatch.
    fn constants<'py>(
        &mut self,
        ids: Vec<[u8; 16]>,
        receive: Bound<'py, PyAny>,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        self.get(ids.into_iter().map(|id| ValueName::Constant(ConstantId(id))).collect(), receive)
    }

    fn values<'py>(
        &mut self,
        ids: Vec<PyBackedStr>,
        receive: Bound<'py, PyAny>,
    ) -> PyResult<Vec<Bound<'py, PyAny>>> {
        self.get(ids.iter().map(|id| ValueName::Task((&**id).into())).collect(), receive)
    }

    fn read<'py>(
        &mut self,
        python: Python<'py>,
        input: u32,
        offset: u64,
        len: u64,
    ) -> PyResult<Bound<'py, PyBytes>> {
        self.tell(&ToWorker::Read { input, offset, len })?;
        self.hear_bytes(python)
    }

    fn look(&mut self, python: Python<'_>, at: &str, within: bool) -> PyResult<Vec<(String, Stat)>> {
        Ok(self.ask_about(python, at, if within { Look::Within } else { Look::At })?.1)
    }

    fn look_to_ensure(&mut self, python: Python<'_>, at: &str) -> PyResult<Stat> {
        self.ask_about(python, at, Look::ToEnsure).map(|(_, found)| found[0].1)
    }

    fn open(&mut self, python: Python<'_>, at: &str) -> PyResult<(u32, Stat)> {
        self.ask_about(python, at, Look::Open).map(|(number, found)| (number, found[0].1))
    }

    fn make_directory(&mut self, at: &str) -> PyResult<()> {
        Ok(self.tell(&ToWorker::MakeDirectory(path(at)?))?)
    }

    /// Exactly `size` bytes must be [poured](Worker::pour) next.
    fn write(&mut self, at: &str, size: u64, replace: bool) -> PyResult<()> {
        self.tell(&ToWorker::Write { path: path(at)?, size, replace })?;
        self.owed = size;
        Ok(())
    }

    fn pour(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.owed = self.owed.saturating_sub(bytes.len() as u64);
        self.writer.write_all(bytes)
    }

    fn rename(&mut self, source: &str, target: &str) -> PyResult<()> {
        Ok(self.tell(&ToWorker::Rename { from: path(source)?, to: path(target)? })?)
    }

    fn delete(&mut self, at: &str) -> PyResult<()> {
        Ok(self.tell(&ToWorker::Delete { path: path(at)? })?)
    }

    fn send(&mut self, mailbox: &str, body: &[u8]) -> PyResult<()> {
        limits::MESSAGE.check(body.len()).map_err(|refusal| refusal.raise())?;
        if !(1..=MAX_ID_BYTES).contains(&mailbox.len()) || mailbox.contains('\0') {
            return Err(PyValueError::new_err("a mailbox's name has 1 to 200 bytes, and no NUL"));
        }
        Ok(self.tell(&ToWorker::Send { mailbox: mailbox.into(), body: Bytes::copy_from_slice(body) })?)
    }

    fn add_constant(&mut self, id: [u8; 16], bytes: &[u8]) -> io::Result<()> {
        self.tell(&ToWorker::Constant { id: ConstantId(id), size: bytes.len() as u64 })?;
        self.pour(bytes)
    }

    fn add(&mut self, id: &str, what: What<'_>, after: Vec<PyBackedStr>, needs: &Needs) -> PyResult<()> {
        Ok(self.tell(&ToWorker::Spawn(needs.task(id, what, after)?))?)
    }

    /// Returns whether a file for the task's value has come through the hatch.
    fn ask_for_file(&mut self, python: Python<'_>) -> io::Result<bool> {
        self.tell(&ToWorker::AskForFile)?;
        Ok(matches!(python.detach(|| self.hear())?, ToInterpreter::File(_)))
    }

    fn end(
        &mut self,
        error: Option<String>,
        value: Returned<'_>,
        is_spent: bool,
        handles_sigterm: bool,
    ) -> io::Result<()> {
        self.tell_end(error, value, if is_spent { Sequel::IsSpent } else { Sequel::Stays }, handles_sigterm)
    }

    /// The caller must exit next. Its keeper then judges it like any program.
    fn end_by_exit(&mut self, error: Option<String>, value: Returned<'_>) -> io::Result<()> {
        self.tell_end(error, value, Sequel::Exits, false)?;
        self.writer.flush()
    }
}

/// The address of a function for `tp_hash`, which gives what `None` has from Python 3.12 on.
#[pyfunction]
pub fn hash_of_none() -> usize {
    extern "C" fn hash(_: *mut pyo3::ffi::PyObject) -> pyo3::ffi::Py_hash_t {
        0xFCA8_6420
    }
    hash as *const () as usize
}
