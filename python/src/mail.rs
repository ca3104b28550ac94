//! Mailboxes.

use crate::runtime::{Home, within};
use bytes::Bytes;
use futures::FutureExt;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use tablestack_client::mail;

#[pyclass(frozen, module = "tablestack._native")]
pub struct Mailbox {
    pub home: Home,
    pub mailbox: mail::Mailbox,
}

#[pyclass(frozen, module = "tablestack._native")]
pub struct Delivery(mail::Delivery);

#[pymethods]
impl Mailbox {
    fn send(&self, python: Python<'_>, sender: Option<&str>, bodies: Vec<PyBackedBytes>) -> PyResult<()> {
        let bodies: Vec<_> = bodies.iter().map(|body| Bytes::copy_from_slice(body)).collect();
        match sender {
            Some(sender) => self.home.wait(python, self.mailbox.send_all(sender, &bodies)),
            None => self.home.wait(python, self.mailbox.post("python", &bodies)),
        }
    }

    fn peek(&self, python: Python<'_>, limit: u32) -> PyResult<Delivery> {
        self.home.wait(python, self.mailbox.peek(limit)).map(Delivery)
    }

    /// `None` if no message has come in time.
    fn receive(&self, python: Python<'_>, limit: u32, timeout: Option<f64>) -> PyResult<Option<Delivery>> {
        let receiving = within(timeout, self.mailbox.receive(limit)).map(Option::transpose);
        Ok(self.home.wait(python, receiving)?.map(Delivery))
    }

    fn commit(
        &self,
        python: Python<'_>,
        delivery: &Delivery,
        consume: usize,
        state: &[u8],
        sends: Vec<(String, PyBackedBytes)>,
    ) -> PyResult<()> {
        let step = delivery.0.step().consume(consume).state(state.to_vec());
        let step = sends.iter().fold(step, |step, (to, body)| step.send(to, body.to_vec()));
        self.home.wait(python, self.mailbox.commit(step)).map(drop)
    }

    fn remove(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.mailbox.remove())
    }
}

#[pymethods]
impl Delivery {
    #[getter]
    fn state(&self) -> &[u8] {
        &self.0.state
    }

    #[getter]
    fn waiting(&self) -> u64 {
        self.0.waiting
    }

    #[getter]
    fn letters(&self) -> Vec<(&str, u64, &[u8])> {
        self.0.letters.iter().map(|letter| (letter.sender.as_str(), letter.seq, &letter.body[..])).collect()
    }
}
