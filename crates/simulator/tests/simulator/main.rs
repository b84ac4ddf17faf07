//! The scenarios of `docs/simulator.md`.

mod random;
