//! The HTTP API and status page of nodes and the gateway, written once over [`QueryService`].
//!
//! ```no_run
//! # use attestlog_api::*;
//! # async fn run(state: ApiState, config: attestlog_config::HttpConfig) -> Result<(), BindError> {
//! let listener = HttpListener::bind(([127, 0, 0, 1], 7000).into(), &config)?;
//! serve(listener, create_router(state), std::future::pending()).await;
//! # Ok(())
//! # }
//! ```

pub mod access;
pub mod extract;
pub mod json;
mod problem;
mod renewal;
mod reply_budget;
mod router;
mod routes;
pub mod scheduling;
mod server;
mod service;
mod web;

pub use async_trait::async_trait;
pub use problem::Problem;
pub use reply_budget::{attach_permit, check_unread_results, create_submitted_reply, render_submitted_reply};
pub use router::{ApiState, create_extended_router, create_router};
pub use routes::{ReadClass, acquire_read_slot, serve_in_background, serve_within_share};
pub use server::{BindError, HttpListener, serve};
pub use service::{BlockPage, IdState, LookupReply, QueryService};
