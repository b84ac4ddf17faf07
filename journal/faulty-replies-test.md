# One test for every reply

Single servers decided answers in eight reported ways, each in another query. `crates/cli/tests/faulty_replies` therefore crosses every kind of query with every kind of false reply.

- **Gateway.** All nodes but a quorum are faulty. First the honest ones answer only the freshness round, so that each read reaches every faulty node: demotion would otherwise hide them after the first read.
- **URL client and tools.** A proxy falsifies one kind of query at a time. With all kinds false, every call fails at its first query and tests nothing else.
- **Coverage.** Matches on `Query`, `Answer` and `QueryError` are exhaustive, and the routes come from `/openapi.json`.

It found that the first fix of the relayed `Accounts` passed on a proof of no account when no blocking set answered.

It leaves out submissions, which `exactly_once.rs` and `test_suite_mocks.py` cover, and pruned histories, which `history.rs` covers. The status and reports are unverified.
