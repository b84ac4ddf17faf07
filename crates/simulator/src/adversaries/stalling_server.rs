//! A node that offers its state promptly, and then serves it late, a block at a time, or not at all.

use attestlog_catchup::{SyncReply, SyncRequest};
use attestlog_types::NodeIndex;
use rand::Rng;

use super::{Adversary, Context};
use crate::SECOND;

pub(super) struct StallingServer;

impl Adversary for StallingServer {
    fn send_sync_reply(
        &mut self,
        context: &mut Context,
        to: NodeIndex,
        request: SyncRequest,
        reply: SyncReply,
    ) {
        let delay_us = context.world.rng.random_range(0..SECOND);
        match (context.world.rng.random_range(0..3), reply) {
            (_, reply @ (SyncReply::Head { .. } | SyncReply::Manifest(_))) => {
                context.send_sync_reply(0, to, request, reply)
            }
            (0, _) => {}
            (1, _) => context.send_sync_reply(delay_us, to, request, SyncReply::Unavailable),
            (_, SyncReply::Blocks { mut blocks, .. }) => {
                let reply =
                    SyncReply::Blocks { blocks: Vec::from_iter(blocks.pop()), certificates: Vec::new() };
                context.send_sync_reply(delay_us, to, request, reply);
            }
            (_, reply) => context.send_sync_reply(delay_us, to, request, reply),
        }
    }
}
