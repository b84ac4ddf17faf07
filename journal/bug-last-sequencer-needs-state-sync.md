# The last sequencer needs a state sync of over 5 s

**Open.** **Found by** the reading of catch-up under liars (K54), and timed by the independent test under stress at cf09303: 7 s with 30 million accounts.

**Why a fix needs a redesign.** Suppose that one sequencer has missed changes to n accounts, and that the other three then crash.

1. Only a sequencer proposes, and a header holds the results and the state root. So the survivor must execute the next block.
2. A payment can name any account. Its result needs that account's current balance, and the root needs a hash of everything else.
3. Each changed account carries information that the survivor lacks. Replay and state sync both transfer it, in a time proportional to n. For any link, some n exceeds 5 s.

So no threshold, rate limit or switch between replay and state sync removes the fault. Each only moves n. The case lowers `max_replay_entries`, so that its replay would be faster than its download, but a longer pause defeats both.

Step 3 does not bind a sequencer that fetches only the accounts of each block, with proofs, and step 1 does not bind verifiers that build blocks. Either is another design of execution, and neither was tried.
A second reader checked this argument. Choosing replay whenever it is faster than the download would help at moderate lags, and was not tried.

**Test.** `tests/cases/stress/k54_last_sequencer_needs_state_sync.py` is expected to fail.
