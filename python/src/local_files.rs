//! The local ends of `put` and `get`, which have the command line's guards.

use nix::errno::Errno;
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use tablestack_client::files::SteadyFile;
use tablestack_client::files::local_file::{self, Target};

/// Does `work` without the interpreter's lock. Its error has a number and a file's name, as those of Python's `open` do.
fn at<T: Send>(python: Python<'_>, path: &Path, work: impl FnOnce() -> io::Result<T> + Send) -> PyResult<T> {
    python.detach(work).map_err(|error| {
        let (number, why) = match error.raw_os_error() {
            Some(number) => (number, Errno::from_raw(number).desc().to_owned()),
            None if error.kind() == io::ErrorKind::PermissionDenied => {
                (Errno::EACCES as i32, error.to_string())
            }
            None => (Errno::EIO as i32, error.to_string()),
        };
        PyOSError::new_err((number, why, path.as_os_str().to_owned()))
    })
}

#[pyfunction]
pub fn refuse_url(path: PathBuf) -> PyResult<()> {
    local_file::refuse_url(&path).map_err(PyValueError::new_err)
}

/// A file that must not change while it is read.
#[pyclass(module = "tablestack._native")]
pub struct LocalSource {
    path: PathBuf,
    file: SteadyFile,
}

#[pymethods]
impl LocalSource {
    #[new]
    fn new(python: Python<'_>, path: PathBuf) -> PyResult<LocalSource> {
        Ok(LocalSource { file: at(python, &path, || SteadyFile::new(File::open(&path)?))?, path })
    }

    #[getter]
    fn size(&self) -> Option<u64> {
        self.file.size()
    }

    fn read<'py>(&mut self, python: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(python, &at(python, &self.path, || self.file.read_piece())?))
    }
}

/// A file that is whole after `finish`, and otherwise as it was.
#[pyclass(module = "tablestack._native")]
pub struct LocalTarget {
    path: PathBuf,
    target: Option<Target>,
}

#[pymethods]
impl LocalTarget {
    #[new]
    fn new(python: Python<'_>, path: PathBuf) -> PyResult<LocalTarget> {
        let open = || match Target::open(&std::path::absolute(&path)?)? {
            Target::StandardOutput => Ok(Target::Stream(io::stdout().as_fd().try_clone_to_owned()?.into())),
            target => Ok(target),
        };
        Ok(LocalTarget { target: Some(at(python, &path, open)?), path })
    }

    fn write(&mut self, python: Python<'_>, bytes: &[u8]) -> PyResult<()> {
        at(python, &self.path, || match &mut self.target {
            Some(Target::Stream(stream)) => stream.write_all(bytes),
            Some(Target::Whole(replacement)) => replacement.partial.as_file().write_all(bytes),
            _ => Err(Errno::EBADF.into()),
        })
    }

    fn finish(&mut self, python: Python<'_>) -> PyResult<()> {
        at(python, &self.path, || match self.target.take() {
            Some(Target::Stream(stream)) => local_file::sync(stream),
            Some(Target::Whole(replacement)) => replacement.finish(),
            _ => Err(Errno::EBADF.into()),
        })
    }

    fn close(&mut self) {
        self.target = None;
    }
}
