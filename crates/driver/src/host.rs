//! What the driver needs from the process that runs it.

use std::sync::Arc;

use attestlog_consensus::{Action, Core, CoreStatus, Input, Report, Time};
use attestlog_network::Route;
use attestlog_network::dissemination::Sites;
use attestlog_types::record::Record;
use attestlog_types::{Block, Certificate, Membership, NodeIndex, PublicKey, SigningKey};

use crate::{CatchUpEvent, ExecutionJob, MembershipError, PeerFrame, ServerJob};

/// No method may block, and none calls the driver.
pub trait Host {
    /// Ends the process. The driver performs no further action after one.
    type Error;

    fn read_clocks(&self) -> Time;

    /// Delivery is best effort.
    fn send_frame(&mut self, recipients: impl Iterator<Item = NodeIndex>, frame: &PeerFrame);

    /// Sends `frame` to every other node, on the route of `select_route`.
    fn disseminate_frame(&mut self, frame: &PeerFrame);

    fn select_route(&self, frame_bytes: usize) -> Route;

    /// Performs `Action::SetSites`.
    fn set_sites(&mut self, sites: Sites);

    /// Performs `Action::Persist`.
    fn persist_records(
        &mut self,
        records: Vec<Record>,
        sync_sequence: Option<u64>,
    ) -> Result<(), Self::Error>;

    fn push_execution_job(&mut self, job: ExecutionJob);

    fn push_server_job(&mut self, peer: NodeIndex, job: ServerJob);

    fn push_catch_up_event(&mut self, event: CatchUpEvent);

    /// Returns this node's private key for `public_key`. Only a boundary that changes the key calls it, and it may
    /// read a file.
    fn load_key(&mut self, public_key: &PublicKey) -> Option<SigningKey>;

    /// Called before any frame is sent under `membership`.
    fn apply_membership(&mut self, membership: &Arc<Membership>) -> Result<(), Self::Error>;

    fn convert_membership_error(&mut self, error: MembershipError) -> Self::Error;

    fn store_report(&mut self, report: Report);

    /// Called when the status has changed.
    fn publish_status(&mut self, status: &CoreStatus);

    /// Called before the core handles `input`.
    fn observe_input(&mut self, input: &Input);

    /// Called after `blocks` were published.
    fn observe_final_blocks(&mut self, blocks: &[Arc<Block>], certificate: &Certificate);

    /// Called a few times a second.
    fn observe_core(&mut self, _core: &Core) {}

    /// Lets a test change what the core asked for.
    #[cfg(feature = "fault-injection")]
    fn alter_actions(&mut self, _core: &mut Core, _actions: &mut Vec<Action>) {}

    /// Called before `action` is performed. An error lets a test end the process between two actions.
    fn begin_action(&mut self, _action: &Action) -> Result<(), Self::Error> {
        Ok(())
    }
}
