"""Compares binaries on one machine or on many, and shows where the time goes. docs/bench.md is the manual."""
