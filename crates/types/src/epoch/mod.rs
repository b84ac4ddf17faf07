//! Epochs: the configuration of each, the rules that change it, and the proofs that lead from the genesis to the
//! latest one. `docs/membership.md` describes them.

mod chain;
mod checkpoint;
mod config;
mod confirmation;
mod error;
mod limits;
mod proposal;
mod readiness;
mod skip_links;
mod state;
pub mod testing;

pub use chain::{ChainLink, EpochChain, EpochProof, SignedClaim};
pub use checkpoint::Checkpoint;
pub use config::{
    EpochConfig, INITIAL_PROTOCOL_VERSION, Member, MemberAddresses, NODE_NAME_RULE, is_valid_node_name,
};
pub use confirmation::EpochConfirmation;
pub use error::EpochError;
pub use limits::EpochLimits;
pub use proposal::{EpochProposal, KeySignature, SignedProposal};
pub use readiness::{MAX_READINESS_AGE_US, Readiness, check_readiness};
pub use skip_links::{Ancestry, HeaderPath};
pub use state::EpochState;
