//! Decides from an origin's reports whether its stream has waited for `starvation_us`.

use attestlog_types::Envelope;

use crate::core::Context;

/// Ids that are further ahead than this say nothing about the wait. Clients that follow the cluster's time stay below it.
const MAX_ID_LEAD_US: u64 = 100_000;

fn iter_id_times_us(envelope: &Envelope) -> impl Iterator<Item = u64> {
    envelope.get_operations().iter().map(|operation| operation.id.get_time_ms().saturating_mul(1000))
}

/// An origin cannot hold back a client's envelope for this long, because the client copies it to the others.
fn has_old_ids(context: &Context, envelope: &Envelope) -> bool {
    let max_time_us = context.clock.now.wall_us.saturating_sub(context.config.starvation_us);
    iter_id_times_us(envelope).all(|time_us| time_us <= max_time_us)
}

/// Without a verified signature, only one id of `envelope` is known to be a client's.
fn find_id_lead_us(context: &Context, envelope: &Envelope, is_verified: bool) -> Option<u64> {
    let times_us = iter_id_times_us(envelope);
    let time_us = if is_verified { times_us.max() } else { times_us.min() }?;
    let lead_us =
        time_us.checked_sub(context.clock.now.wall_us).filter(|lead_us| *lead_us > MAX_ID_LEAD_US)?;
    Some(lead_us.min(u64::from(context.genesis.id_window_before_ms) * 1000))
}

/// Times the reports of ids that a fast clock has made, which look new for seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StarvationTimer {
    /// The first report has waited for about half of `starvation_us` already, and this is the end of the other half.
    start_us: u64,
    /// When the ids of the first report are old enough to show a starvation themselves.
    end_us: u64,
}

impl StarvationTimer {
    /// Whether a report of `envelope` shows a starvation, if the envelope is valid.
    pub fn is_starved(&self, context: &Context, envelope: &Envelope) -> bool {
        has_old_ids(context, envelope) || (self.start_us..self.end_us).contains(&context.clock.get_now_us())
    }

    pub fn would_start(&self, context: &Context, envelope: &Envelope) -> bool {
        context.clock.get_now_us() >= self.end_us && find_id_lead_us(context, envelope, true).is_some()
    }

    /// Returns `is_starved` for the valid `envelope`.
    pub fn record_report(&mut self, context: &Context, envelope: &Envelope, is_verified: bool) -> bool {
        let (now_us, starvation_us) = (context.clock.get_now_us(), context.config.starvation_us);
        if let Some(lead_us) =
            find_id_lead_us(context, envelope, is_verified).filter(|_| now_us >= self.end_us)
        {
            let end_us = (now_us + starvation_us).saturating_add(lead_us);
            *self = Self { start_us: now_us + starvation_us / 2, end_us };
        }
        self.is_starved(context, envelope)
    }
}
