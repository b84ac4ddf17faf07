//! The extension module `attestlog._native`. Every call is short and keeps the global interpreter lock, so a `fork`
//! never happens during one. Python itself waits, on a queue's descriptor.

use pyo3::prelude::*;

#[pymodule(gil_used = true)]
mod _native {
    use pyo3::exceptions::PyException;
    use pyo3::prelude::*;

    pyo3::create_exception!(_native, OpenError, PyException, "Its argument is an error response.");

    #[pymodule_init]
    fn add_exception(module: &Bound<'_, PyModule>) -> PyResult<()> {
        module.add("OpenError", module.py().get_type::<OpenError>())
    }

    #[pyfunction]
    fn call_function(request: &[u8]) -> Vec<u8> {
        attestlog_binding::call_function(request)
    }

    #[pyclass(frozen)]
    struct Session(attestlog_binding::Session);

    #[pymethods]
    impl Session {
        #[new]
        fn new(settings: &[u8]) -> PyResult<Self> {
            attestlog_binding::Session::open(settings).map(Self).map_err(OpenError::new_err)
        }

        fn reopen(&self) -> PyResult<Self> {
            self.0.reopen().map(Self).map_err(OpenError::new_err)
        }

        fn inherit_headers(&self, parent: &Self) {
            self.0.inherit_headers(&parent.0);
        }

        fn call_method(&self, request: &[u8]) -> Vec<u8> {
            self.0.call_method(request)
        }

        fn start_call(&self, queue: &CompletionQueue, call_id: u64, request: &[u8]) {
            self.0.start_call(&queue.0, call_id, request.to_vec());
        }
    }

    #[pyclass(frozen)]
    struct CompletionQueue(attestlog_binding::CompletionQueue);

    #[pymethods]
    impl CompletionQueue {
        #[new]
        fn new() -> PyResult<Self> {
            Ok(Self(attestlog_binding::CompletionQueue::new()?))
        }

        fn fileno(&self) -> i32 {
            self.0.get_descriptor()
        }

        fn take_completions(&self) -> Vec<(u64, Vec<u8>)> {
            self.0.take_completions()
        }

        fn cancel_call(&self, call_id: u64) {
            self.0.cancel_call(call_id);
        }
    }
}
