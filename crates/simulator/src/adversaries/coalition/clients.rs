//! How a coalition's sequencer treats envelopes, and what it tells clients.

use attestlog_types::Envelope;
use attestlog_types::wire::{Availability, Refusal, ServerMessage};

use super::steps::OWN_AMOUNT;
use super::strategy::NEVER;
use super::{Parameter, Strategy, Treatment};
use crate::MILLISECOND;
use crate::world::World;

const ALTERNATION_INTERVAL_US: u64 = 110 * MILLISECOND;

fn is_victim(strategy: &Strategy, number: u64) -> bool {
    strategy.get_number(Parameter::VictimRatio).is_some_and(|ratio| number.is_multiple_of(ratio))
}

fn get_ramped_delay_us(world: &World, parameter: Parameter) -> Option<u64> {
    let (strategy, ramp_us) =
        (world.get_current_strategy(), world.now_us.saturating_sub(world.setup.strategy_start_us) / 10);
    let delay_us = strategy.get_duration_us(parameter)?;
    Some(if strategy.is_set(Parameter::RampsDelay) { delay_us.min(ramp_us) } else { delay_us })
}

pub(super) fn treat_envelope(world: &mut World, envelope: &Envelope) -> Treatment {
    let (strategy, operation) = (world.get_current_strategy(), envelope.get_operations()[0]);
    if operation.amount == OWN_AMOUNT || envelope.get_attachment().is_some() {
        return Treatment::Admit;
    }
    // The refusal of a second copy would make the client look its outcome up.
    let chain = &world.checker.chain;
    let state = chain.get_final_state(chain.get_head().get_header().height);
    if strategy.is_set(Parameter::ReceiptDelay)
        && state.is_some_and(|it| it.outcomes.contains_key(&operation.id))
    {
        return Treatment::Drop;
    }
    let created_us = operation.id.get_time_ms() * MILLISECOND;
    let latest = world.coalition.latest_envelope.get_or_insert_with(|| envelope.clone());
    if latest.get_operations()[0].id < operation.id {
        *latest = envelope.clone();
    }
    let remaining_us = get_ramped_delay_us(world, Parameter::EnvelopeDelay)
        .map(|delay_us| (created_us + delay_us).saturating_sub(world.get_wall_us()));
    match (strategy.get_value(Parameter::Refusal), remaining_us) {
        _ if remaining_us == Some(0) || !is_victim(&strategy, envelope.compute_hash().0[0].into()) => {
            Treatment::Admit
        }
        ("not_sequencer", _) => Treatment::Refuse(Refusal::NotSequencer),
        ("exceeds_credit", _) => Treatment::Refuse(Refusal::ExceedsCredit),
        ("partly_logged", _) => {
            let is_logged = (0..envelope.get_operations().len()).map(|index| index == 0).collect();
            Treatment::Refuse(Refusal::PartlyLogged { is_logged })
        }
        ("already_logged", _) => Treatment::Refuse(Refusal::AlreadyLogged),
        (_, Some(delay_us)) => Treatment::Delay(delay_us),
        (_, None) => Treatment::Drop,
    }
}

/// Returns the delay of `messages`, which may be empty before.
pub(super) fn alter_messages(world: &World, messages: &mut Vec<ServerMessage>) -> u64 {
    let strategy = world.get_current_strategy();
    let is_even_interval = (world.now_us / ALTERNATION_INTERVAL_US).is_multiple_of(2);
    let claim = match strategy.get_value(Parameter::AcceptingClaim) {
        "always" => Some(true),
        NEVER => Some(false),
        "alternating" => Some(is_even_interval),
        _ => None,
    };
    if let Some(is_accepting) = claim {
        messages.retain(|message| !matches!(message, ServerMessage::Availability(_)));
        let availability = if is_accepting { Availability::Normal } else { Availability::Unavailable };
        messages.push(ServerMessage::Availability(availability));
    }
    if strategy.is_set(Parameter::CreditClaim) {
        let is_unlimited = match strategy.get_value(Parameter::CreditClaim) {
            "alternating" => is_even_interval,
            claim => claim == "unlimited",
        };
        messages.retain(|message| !matches!(message, ServerMessage::Credit(_)));
        messages.push(ServerMessage::Credit(if is_unlimited { u64::MAX } else { 0 }));
    }
    let is_withheld = |message: &ServerMessage| matches!(message, ServerMessage::Receipt { request_id, .. } if is_victim(&strategy, *request_id));
    match get_ramped_delay_us(world, Parameter::ReceiptDelay) {
        Some(delay_us) if messages.iter().any(is_withheld) => delay_us,
        Some(_) => 0,
        None => {
            messages.retain(|message| !is_withheld(message));
            0
        }
    }
}
