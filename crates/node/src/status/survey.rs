//! Asks the other nodes for their state, on behalf of `GET /v1/nodes`.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Instant;

use attestlog_driver::PeerFrame;
use attestlog_network::PeerNetwork;
use attestlog_types::NodeIndex;
use attestlog_types::health::{NodeSummary, SURVEY_TIMEOUT, SurveyMessage};
use tokio::sync::watch;

use crate::host::send_frame;
use crate::shared::Shared;

#[derive(Default)]
pub struct PeerSurvey {
    /// Unset until the peer network has started.
    network: OnceLock<PeerNetwork>,
    /// The last reply of each peer, with the time of its arrival.
    replies: watch::Sender<BTreeMap<NodeIndex, (Instant, NodeSummary)>>,
}

impl PeerSurvey {
    pub fn set_network(&self, network: PeerNetwork) {
        self.network.get_or_init(|| network);
    }

    fn send_message(&self, peers: impl IntoIterator<Item = NodeIndex>, message: SurveyMessage) {
        if let Some(network) = self.network.get() {
            send_frame(network, peers, &PeerFrame::Survey(message));
        }
    }
}

impl Shared {
    fn build_summary(&self) -> NodeSummary {
        NodeSummary::new(&self.build_status(), self.list_node_delays())
    }

    pub fn handle_survey_message(&self, peer: NodeIndex, message: SurveyMessage) {
        match message {
            SurveyMessage::Request => {
                self.survey.send_message([peer], SurveyMessage::Reply(self.build_summary()))
            }
            SurveyMessage::Reply(summary) => {
                self.survey.replies.send_modify(|replies| _ = replies.insert(peer, (Instant::now(), summary)))
            }
        }
    }

    /// Returns this node's own summary, and those of the peers that answer within `SURVEY_TIMEOUT`.
    pub async fn survey_nodes(&self) -> BTreeMap<NodeIndex, NodeSummary> {
        let (own_node, start_time) = (self.replica.node, Instant::now());
        let peers = Vec::from_iter(self.replica.get_committee().get_nodes().filter(|node| *node != own_node));
        let mut receiver = self.survey.replies.subscribe();
        self.survey.send_message(peers.iter().copied(), SurveyMessage::Request);
        let find_summary = |replies: &BTreeMap<_, (Instant, NodeSummary)>, peer: &NodeIndex| {
            replies
                .get(peer)
                .filter(|(time, _)| *time >= start_time)
                .map(|(_, summary)| (*peer, summary.clone()))
        };
        let waiting =
            receiver.wait_for(|replies| peers.iter().all(|peer| find_summary(replies, peer).is_some()));
        drop(tokio::time::timeout(SURVEY_TIMEOUT, waiting).await);
        let own_summary = (own_node, self.build_summary());
        let replies = receiver.borrow();
        peers.iter().filter_map(|peer| find_summary(&replies, peer)).chain([own_summary]).collect()
    }
}
