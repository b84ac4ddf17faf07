# One token could take a node's memory on the client port

**Found by** reading the code (K29), and a lead of the independent test of the guards at cf09303.

**How it showed.** Unfinished frames on 2,000 connections raised a verifier to 1,857 MiB. By the code, two addresses of one token could take all memory for
replies, and each further one got its own budget.

**Cause.** Unfinished frames had no quota, and a budget belonged to a token and an address.

**Fix.** A token's large unfinished frames share 64 MiB, and each has 60 s. A token has at most eight parties and three quarters of the memory for replies.

**Cost.** More than eight gateways with one token share budgets. Valid transfers still have no quota: they are what the log is for, and are shared fairly.

**Tests.** Those in `node/src/client_budget.rs` and `network/src/client/connection.rs`.
