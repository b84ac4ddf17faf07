//! One load generator: open-loop Poisson arrivals from its share of the clients.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Role;
use crate::links::{Frame, Links, Message, PAYMENT_BYTES};
use crate::pattern::Pattern;
use crate::topology::{SEQUENCER_COUNT, Topology};

/// The other participants have started the run by then.
const LOAD_START_US: u64 = 175_000;
const DRAIN_US: u64 = 500_000;
const REPORT_US: u64 = 200_000;

pub struct Clients<'a> {
    topology: &'a Topology,
    pattern: &'a Pattern,
    site: usize,
    clients: Vec<usize>,
    random: SmallRng,
    next_payment_us: u64,
    report_us: u64,
    slow_sequencers: [bool; SEQUENCER_COUNT],
    scheduled_times_us: Vec<u64>,
    latencies_us: Vec<u64>,
    has_reported: bool,
}

impl<'a> Clients<'a> {
    pub fn new(topology: &'a Topology, pattern: &'a Pattern, index: usize, duration: Duration) -> Self {
        Self {
            topology,
            pattern,
            site: (index - topology.count_nodes()) % SEQUENCER_COUNT,
            clients: topology.list_clients(index),
            random: SmallRng::seed_from_u64(index as u64),
            next_payment_us: LOAD_START_US,
            report_us: duration.as_micros() as u64 - REPORT_US,
            slow_sequencers: [false; SEQUENCER_COUNT],
            scheduled_times_us: Vec::new(),
            latencies_us: Vec::new(),
            has_reported: false,
        }
    }

    fn select_origin(&self, client: usize) -> usize {
        let rank = client / self.topology.count_generators();
        let origin = if self.pattern.has_local_origins { self.site } else { rank % SEQUENCER_COUNT };
        if !self.pattern.is_steered || !self.slow_sequencers[origin] {
            return origin;
        }
        let fast_sequencers = Vec::from_iter((0..SEQUENCER_COUNT).filter(|it| !self.slow_sequencers[*it]));
        fast_sequencers[rank / SEQUENCER_COUNT % fast_sequencers.len()]
    }

    fn send_payment(&mut self, links: &mut Links) {
        let client = *self.clients.choose(&mut self.random).expect("each generator has a client");
        let link = self.topology.get_client_link(client, self.select_origin(client));
        links.queue_frame([link], &Message::Payment((link, self.latencies_us.len() as u32)), PAYMENT_BYTES);
        self.scheduled_times_us.push(self.next_payment_us);
        self.latencies_us.push(u64::MAX);
        let mean_gap_us =
            1e6 * self.topology.count_generators() as f64 / self.pattern.payments_per_second as f64;
        self.next_payment_us += (-(1.0 - self.random.random::<f64>()).ln() * mean_gap_us).round() as u64;
    }
}

impl Role for Clients<'_> {
    fn handle_frame(&mut self, Frame { link, message }: Frame, now_us: u64, _links: &mut Links) {
        let Message::Receipt { indexes, slow_sequencers } = message else {
            unreachable!("link {link} sent a message that is not for clients")
        };
        self.slow_sequencers = slow_sequencers;
        for index in indexes.into_iter().map(|index| index as usize) {
            self.latencies_us[index] = now_us - self.scheduled_times_us[index];
        }
    }

    fn run_step(&mut self, now_us: u64, links: &mut Links) -> Result<u64> {
        while self.next_payment_us < self.report_us - DRAIN_US {
            if self.next_payment_us > now_us {
                return Ok(self.next_payment_us);
            }
            self.send_payment(links);
        }
        if now_us < self.report_us {
            return Ok(self.report_us);
        }
        if !std::mem::replace(&mut self.has_reported, true) {
            let link = self.topology.get_client_link(self.clients[0], 0);
            links.queue_frame([link], &Message::Latencies(self.latencies_us.clone()), 0);
        }
        Ok(u64::MAX)
    }
}
