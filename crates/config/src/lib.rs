//! Configuration and input files.

pub mod csv_input;
