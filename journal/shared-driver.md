# One driver for the node and the simulator

## The problem

134,000 simulator seeds passed on release 0.1.0, and one lying sequencer could still hold the log forever. One reason was that the
simulator ran a second, hand-written driver and a toy client. The two drivers had drifted: only the node set the forwarding
target, deferred finality certificates, merged a lock into a relayed message, probed its peers before loading the state, paced
its replies to lagging peers and used the production settings. A new `Action` needed both, and the node only logged one that it
did not know.

## Options

| Option | Verdict |
| --- | --- |
| The driver returns a list of outputs, as the core does | Not built. Publishing a block writes receipts at once, so they would overtake the sends before them in the list, and a simulated crash could not fall between two actions. |
| Run the whole node on a deterministic async runtime | Not built. The journal, the executor and catch-up are blocking threads on purpose, and each would need a second form. |
| **The driver calls a `Host` trait** | Chosen. Effects keep their order, and a host ends the process between any two actions by returning an error. |

`crates/driver` holds what decides: the handling of inputs and actions, status and admission, deferred certificates, the
forwarding offer, shutdown, the start-up probe, the settings, the routing of frames and the jobs of each worker. A host holds what
waits: queues, threads, sockets and disks. The order of start-up is still written in both, because the node interleaves it with
starting threads and listeners.

`PeerFrame` replaces trial decoding. Its cost is one byte on each frame. The length of a frame comes from `borsh::object_length`,
so choosing a route no longer encodes a message twice, and the simulator still skips encoding for speed.

The submitter got the same split: `Engine` takes the time and a send function, and returns lookups as values. The `Reader` behind
those lookups is asynchronous throughout and is not simulated; one random node answers instead.

## What it found

- The first 4,000 seeds with forwarding, relays, lying relays, the probe and deferred certificates all passed. The guess had been
  that the probe, which starts a node without a state and without `StateDamaged`, would fail. It ran 191 times.
- The production submitter failed in the first 200 seeds: see [client-paths.md](client-paths.md), "A liar can raise the hedge delay".

Not shared: an adversarial sequencer never uses relays, because it decides on each recipient's copy.
