//! The part of the ledger's state that says who the members are, with the rules that change it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::readiness::check_stored_readiness;
use super::{EpochConfig, EpochError, EpochProposal, Readiness, SignedProposal, check_readiness};
use crate::{Action, DecodeError, Domain, Genesis, Hash};

const NEXT_EPOCH_DOMAIN: Domain = Domain::new("attestlog/2/next-epoch");

/// A method that fails changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochState {
    /// After a boundary block, the configuration that it opens.
    pub current: Arc<EpochConfig>,
    pub scheduled: Option<Arc<EpochConfig>>,
    /// How many changes this epoch has cancelled.
    pub cancel_count: u64,
    /// The hash of the last boundary below this state's block, or zero.
    pub previous_boundary_hash: Hash,
}

/// Returns a boundary's `next_epoch_hash`. It covers the boundary before, so one checkpoint fixes all earlier ones.
pub(super) fn compute_next_epoch_hash(config: &EpochConfig, previous_boundary_hash: &Hash) -> Hash {
    NEXT_EPOCH_DOMAIN.hash_value(&(config.compute_hash(), previous_boundary_hash))
}

impl EpochState {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            current: genesis.get_first_committee().get_config().clone(),
            scheduled: None,
            cancel_count: 0,
            previous_boundary_hash: Hash::ZERO,
        }
    }

    /// Returns the bytes under `state_root`. They are empty for the state of the genesis, which format 1 implies.
    pub fn encode(&self) -> Vec<u8> {
        let is_initial = self.current.epoch == 0 && self.scheduled.is_none() && self.cancel_count == 0;
        if is_initial { Vec::new() } else { borsh::to_vec(self).expect("a vector accepts every write") }
    }

    pub fn decode(genesis: &Genesis, bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.is_empty() {
            return Ok(Self::from_genesis(genesis));
        }
        borsh::from_slice(bytes).map_err(|error| DecodeError::new(format!("invalid epoch state: {error}")))
    }

    /// Returns the `next_epoch_hash` of the block of `block_epoch` that this state follows.
    pub fn compute_next_epoch_hash(&self, block_epoch: u64) -> Option<Hash> {
        (self.current.epoch > block_epoch)
            .then(|| compute_next_epoch_hash(&self.current, &self.previous_boundary_hash))
    }

    /// Executes one of the three epoch operations in a block with `block_epoch` and `timestamp_us`.
    pub fn apply_action(
        &mut self,
        genesis: &Genesis,
        (block_epoch, timestamp_us): (u64, u64),
        action: &Action,
        attachment: &[u8],
    ) -> Result<(), EpochError> {
        if self.current.epoch != block_epoch {
            return Err(EpochError::StaleEpoch(format!("an earlier entry has ended epoch {block_epoch}")));
        }
        let describe_error =
            |error| EpochError::InvalidConfig(format!("the attachment is malformed: {error}"));
        match action {
            Action::ScheduleEpoch { .. } => {
                self.schedule_change(genesis, borsh::from_slice(attachment).map_err(describe_error)?)
            }
            Action::ActivateEpoch { .. } => {
                let statements: Vec<_> = borsh::from_slice(attachment).map_err(describe_error)?;
                self.activate_change(&statements, timestamp_us)
            }
            Action::CancelEpoch { config_hash } => self.cancel_change(config_hash),
            _ => Ok(()),
        }
    }

    pub fn create_proposal(&self, genesis: &Genesis, config: EpochConfig) -> EpochProposal {
        EpochProposal { cluster_id: genesis.get_cluster_id(), cancel_count: self.cancel_count, config }
    }

    /// Checks everything that `schedule_change` does, except the signatures.
    pub fn check_proposal(&self, genesis: &Genesis, proposal: &EpochProposal) -> Result<(), EpochError> {
        let EpochProposal { cluster_id, cancel_count, config } = proposal;
        let (expected_id, epoch) = (genesis.get_cluster_id(), self.current.epoch);
        if *cluster_id != expected_id {
            let message = format!("the proposal is for cluster {cluster_id}, expected {expected_id}");
            return Err(EpochError::InvalidConfig(message));
        }
        if config.epoch != epoch + 1 {
            let message =
                format!("the proposal opens epoch {}, and the log is in epoch {epoch}", config.epoch);
            return Err(EpochError::StaleEpoch(message));
        }
        if *cancel_count != self.cancel_count {
            let message = format!(
                "the proposal has cancel_count {cancel_count}, and epoch {epoch} has cancelled {} changes",
                self.cancel_count
            );
            return Err(EpochError::StaleEpoch(message));
        }
        if self.scheduled.is_some() {
            return Err(EpochError::ChangePending { epoch: epoch + 1 });
        }
        let result =
            config.validate(genesis.get_document()).and_then(|()| config.check_continuity(&self.current));
        result.map_err(EpochError::InvalidConfig)
    }

    pub fn schedule_change(&mut self, genesis: &Genesis, signed: SignedProposal) -> Result<(), EpochError> {
        self.check_proposal(genesis, &signed.proposal)?;
        signed.check_signatures(&self.current)?;
        self.scheduled = Some(Arc::new(signed.proposal.config));
        Ok(())
    }

    pub fn cancel_change(&mut self, config_hash: &Hash) -> Result<(), EpochError> {
        let cancelled = self.scheduled.take_if(|config| config.compute_hash() == *config_hash);
        cancelled.ok_or(EpochError::NoScheduledChange)?;
        self.cancel_count += 1;
        Ok(())
    }

    /// Makes the block with `timestamp_us` a boundary.
    pub fn activate_change(&mut self, statements: &[Readiness], timestamp_us: u64) -> Result<(), EpochError> {
        let scheduled = self.scheduled.clone().ok_or(EpochError::NoScheduledChange)?;
        check_readiness(&self.current, &scheduled, statements, timestamp_us).or_else(|error| {
            check_stored_readiness(&scheduled, statements, timestamp_us).map_err(|_| error)
        })?;
        (self.current, self.scheduled, self.cancel_count) = (scheduled, None, 0);
        Ok(())
    }
}
