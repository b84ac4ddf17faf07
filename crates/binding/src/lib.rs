//! What the Python and Java packages share: the Rust client behind an interface of byte strings.
//!
//! A request is the borsh encoding of a method's name and then of its arguments. A response is the byte 0 and the
//! result, or an error. Operations, entries and the like travel as the flat records of `records.rs`, so a package
//! knows no format of the log. The layout is private to one build.
//!
//! No thread of this crate calls into the host language: results wait in a [`CompletionQueue`]. So the host can exit
//! at any time. No panic leaves this crate.

mod actions;
mod attested_records;
mod calls;
mod completions;
mod functions;
mod intake;
mod message;
mod records;
mod runtime;
mod session;

pub use completions::CompletionQueue;
pub use functions::call_function;
pub use session::Session;
