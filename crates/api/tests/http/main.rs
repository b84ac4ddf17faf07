//! Tests of the HTTP layer over a mock query service. Tests that wait use tokio's paused clock.

mod contract;
mod fixture;
mod reads;
mod server;
