//! Runs futures on Tokio's threads for an asyncio loop. `tidewater/calls.py` is the other half.
//!
//! Those threads never touch Python: one that does while the interpreter ends crashes the process. They leave each result in a
//! mailbox, and make its socket readable.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

/// Makes the Python value, on Python's thread.
type Answer = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;
type Work = Pin<Box<dyn Future<Output = PyResult<Answer>> + Send>>;

fn runtime() -> PyResult<&'static Runtime> {
    static RUNTIME: OnceLock<(u32, Runtime)> = OnceLock::new();
    let (owner, runtime) =
        RUNTIME.get_or_init(|| (std::process::id(), Runtime::new().expect("threads can be started")));
    // A child of `fork` has none of the threads, and would wait for ever.
    let advice =
        "this process was forked after a client had been used; fork first, or use the `spawn` start method";
    (*owner == std::process::id()).then_some(runtime).ok_or_else(|| PyRuntimeError::new_err(advice))
}

/// A future that is started once.
#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Call {
    work: Mutex<Option<Work>>,
    running: OnceLock<AbortHandle>,
}

impl Call {
    pub(crate) fn new<T>(work: impl Future<Output = PyResult<T>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let answer = |value: T| -> Answer { Box::new(move |py| value.into_py_any(py)) };
        Self {
            work: Mutex::new(Some(Box::pin(async move { work.await.map(answer) }))),
            running: OnceLock::new(),
        }
    }
}

#[pymethods]
impl Call {
    fn cancel(&self) {
        self.running.get().inspect(|task| task.abort());
    }
}

struct Shared {
    answers: Mutex<Vec<(u64, PyResult<Answer>)>>,
    reader: UnixStream,
    writer: UnixStream,
}

#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Mailbox(Arc<Shared>);

#[pymethods]
impl Mailbox {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self(Arc::new(Shared { answers: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn start(&self, ticket: u64, call: &Call) -> PyResult<()> {
        let work =
            call.work.lock().take().ok_or_else(|| PyRuntimeError::new_err("a call is started once"))?;
        let (runtime, shared) = (runtime()?, self.0.clone());
        let task = runtime.spawn(work);
        call.running.get_or_init(|| task.abort_handle());
        runtime.spawn(async move {
            let answer = task.await.unwrap_or_else(|error| Err(PyRuntimeError::new_err(error.to_string())));
            shared.answers.lock().push((ticket, answer));
            // A full socket is readable already.
            let _ = (&shared.writer).write(&[0]);
        });
        Ok(())
    }

    /// The tickets of the calls that have ended, each with its value or its exception.
    fn take(&self, py: Python<'_>) -> Vec<(u64, Py<PyAny>)> {
        let _ = (&self.0.reader).read(&mut [0; 1024]);
        let answers = std::mem::take(&mut *self.0.answers.lock());
        let open = |answer: PyResult<Answer>| {
            answer.and_then(|make| make(py)).unwrap_or_else(|error| error.into_value(py).into_any())
        };
        answers.into_iter().map(|(ticket, answer)| (ticket, open(answer))).collect()
    }
}
