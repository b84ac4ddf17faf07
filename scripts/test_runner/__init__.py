"""Runs the builds and the Rust and Python tests from one queue. docs/testing.md describes the scheduling."""
