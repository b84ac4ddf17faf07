# A long proof kept a returning node from learning of its fork

**Found by** tracing an intermittent failure of the case `core/state_sync_hides_fork` at fa96976b.

**Symptom.** A node that returned with a replaced log reconnected for ever, and reported a stalled handshake instead of `fork`. Its peers ignored it.

**Cause.** Peers answer its head with their own header of that height. A segment keeps one certificate a second, so that proof could hold up to 256 headers, and exceeded the Control lane's limit.

**Fix.** A proof with descendants uses the Bulk lane, which now permits its size. A node of fa96976b still refuses a long one.

**Test.** `final_header_with_the_longest_path_to_a_stored_certificate_is_permitted` in `crates/driver/src/frame_policy.rs`.
