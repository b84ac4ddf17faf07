# Splitting `Core` into parts

## The problem

`Core` had 37 fields, and 275 methods in 3,615 lines that all took the whole of it. Its sub-structs held data, and the logic stood in
`impl Core`. So no signature said what a method read or changed. Two cases that the split exposed: the staleness timer of the leader
monitor was a field of the verifier's voting state, and the time of the last full block was a field of the overdue reports, although
only the monitor read either.

## Options

| Option | Verdict |
| --- | --- |
| An enum of roles, each with only its own state | Not built. A node changes its role at an epoch boundary, and a joining or leaving node runs part of its later or earlier role. |
| Parts that return effects, which `Core` applies | Not built. The order of actions is behaviour, and the timers are level-triggered: testing a deadline also requests the tick. Each part would return deadlines as well. |
| One shared struct that every part borrows mutably | Not built. It is the old `Core` under another name. |
| **Two shared parts, borrowed separately, and the other parts as named parameters** | Chosen. `Context` is usually mutable, because of the clock and the outbox. `ProtocolState` is often read-only, and the signature shows it. |

## What had to change beyond moving methods

Three calls went from a part back into all of `Core`. Each became a value.

- Replay started a state sync from deep inside its choice of a peer. It returns `StateSyncNeeded`.
- Carry-over handled equivocation while it examined the tip reports. It returns the evidence.
- The fetcher and replay asked the term, the monitor and the overdue reports how urgent a block was. They get one `Urgency` for each input.

## Results

| | Before | After |
| --- | --- | --- |
| Fields of `Core` | 37 | 17 |
| Methods that take all of `Core` | 275 | 71 |
| Lines in `impl Core` | 3,615 | 1,482 |
| Lines in `core/` | 5,143 | 5,994 |

The cost is the last row, mostly parameter lists. `ProtocolState` still has 12 fields that any part with a mutable borrow can change,
and the monitor's `links` and `latency` are open to other parts. Speed was not measured.

## The check

`simulate replay` prints every input, action and status change. The hash of that trace was equal before and after the split for seeds
0 to 299, with and without `--epochs`, and for 8 runs of `simulate attack --trace`: 608 runs with 608 distinct hashes. The later
clean-up was checked on 108 runs. About half of those differed at first, in the line that prints the settings, which had lost the unused
`cost_per_account`. Without that field they were equal.
