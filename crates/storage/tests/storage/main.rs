//! Tests of the storage crate through its public API.

mod backup;
mod crashes;
mod damage;
mod diagnosis;
mod epochs;
mod fixture;
mod formats;
mod history;
mod journal;
mod real_disk;
mod recoveries;
mod retention;
mod shared_chunks;
mod snapshots;
mod upgrade;
mod watermark;
