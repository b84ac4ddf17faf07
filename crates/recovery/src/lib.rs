//! The decisions of `attestlog recover`: which log continues, who may approve that, and what each disk stores.
//! `docs/disaster-recovery.md` has the procedure.
//!
//! The crate opens no socket and reads no clock, so the command and the simulator run the same code.
//!
//! 1. Each node gives a [`NodeReport`], and a [`Survey`] of them selects the [`KeptLog`].
//! 2. That and the verifiers' disk nonces make a [`RecoveryRequest`], which each verifier approves on its disk.
//! 3. The approvals of a quorum complete the chain that the nodes then store.

mod kept_log;
mod report;
mod request;
mod survey;

pub use kept_log::KeptLog;
pub use report::NodeReport;
pub use request::{RecoveryRequest, store_disk_nonce};
pub use survey::Survey;
