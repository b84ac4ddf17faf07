//! Wallet backends that run the production submitter.

mod link;
mod payments;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_client::engine::{
    Engine, Event as EngineEvent, EventDecoder, LookupReport, LookupRequest, Now, REMOVAL_GRACE,
    iter_outcomes,
};
use attestlog_client::{LookupResult, NodeError};
use attestlog_replica::{ClientId, ClientSink, HashedEnvelope, TokenId};
use attestlog_types::wire::{Answer, ClientRequest, MAX_LOOKUP_IDS, Query, ServerMessage, encode_frame};
use attestlog_types::{FinalityProof, NodeIndex, Operation};
use bytes::Bytes;
use rand::seq::{IndexedRandom, SliceRandom};

use self::link::{Link, LinkId, LinkSink, Outbox, Stream};
pub use self::payments::Payment;
use self::payments::{Payments, has_expired};
pub use self::traffic::Traffic;
use crate::adversaries::Treatment;
use crate::costs::{Connection, Contents, FrameSize, Thread, decode_request_envelopes};
use crate::process::Process;
use crate::world::{Event, World};
use crate::{MILLISECOND, Simulation};

/// How often a frame for a paused sequencer is delivered again.
const PAUSE_POLL_INTERVAL_US: u64 = 5 * MILLISECOND;
const SUBMITTER_TOKEN: TokenId = 1;

#[derive(Debug)]
pub(crate) enum SubmitterEvent {
    Pay(usize),
    Timer(usize),
    /// Arrives at the sequencer.
    Request(LinkId, Bytes),
    /// Arrive at the submitter.
    Frames(LinkId, Vec<Bytes>),
    AnswerLookups(usize),
}

struct Submitter {
    engine: Engine,
    /// By sequencer index.
    links: Vec<Option<Link>>,
    lookups: Vec<LookupRequest>,
    final_timestamp_us: u64,
    /// The virtual time of the earliest scheduled `SubmitterEvent::Timer`.
    timer_us: u64,
}

pub(crate) struct Submitters {
    pub is_paying: bool,
    pub payments: Payments,
    /// The sequencers that no submitter can reach.
    pub unreachable_nodes: BTreeSet<NodeIndex>,
    /// When the submitters close their links to each removed sequencer.
    closing_times_us: BTreeMap<NodeIndex, u64>,
    submitters: Vec<Submitter>,
    outbox: Outbox,
    link_count: u64,
    /// Stands for the virtual time 0. Only differences from it are used.
    origin: Instant,
}

fn read_clocks(origin: Instant, world: &World, final_timestamp_us: u64) -> Now {
    let instant = (origin + Duration::from_micros(world.now_us)).into();
    Now { instant, wall_us: world.get_wall_us(), final_timestamp_us }
}

impl Submitters {
    pub fn new(world: &mut World) -> Self {
        let (origin, cluster, count) = (Instant::now(), world.cluster.clone(), world.setup.submitter_count);
        let create_submitter = |index| {
            let mut order = Vec::from_iter(0..world.setup.sequencer_count);
            order.shuffle(&mut world.rng);
            let links = order.iter().map(|_| None).collect();
            let (signer, now) = ((0, cluster.signer_key.clone()), read_clocks(origin, world, 0));
            let config = traffic::create_config(&world.setup, index);
            let engine = Engine::new(&world.checker.epochs, signer, config, order, now);
            schedule_payment(world, index);
            Submitter { engine, links, lookups: Vec::new(), final_timestamp_us: 0, timer_us: u64::MAX }
        };
        Self {
            is_paying: true,
            payments: Payments::default(),
            unreachable_nodes: BTreeSet::new(),
            closing_times_us: BTreeMap::new(),
            submitters: (0..count).map(create_submitter).collect(),
            outbox: Outbox::default(),
            link_count: 0,
            origin,
        }
    }

    fn set_time(&mut self, world: &World, index: usize) {
        let submitter = &mut self.submitters[index];
        submitter.engine.set_time(read_clocks(self.origin, world, submitter.final_timestamp_us));
    }

    pub fn handle_event(&mut self, world: &mut World, processes: &mut [Process], event: SubmitterEvent) {
        let (SubmitterEvent::Pay(index)
        | SubmitterEvent::Timer(index)
        | SubmitterEvent::Request(LinkId { submitter: index, .. }, _)
        | SubmitterEvent::Frames(LinkId { submitter: index, .. }, _)
        | SubmitterEvent::AnswerLookups(index)) = event;
        self.set_time(world, index);
        self.update_links(world, processes, index);
        let submitter = &mut self.submitters[index];
        match event {
            SubmitterEvent::Pay(_) => {
                if self.is_paying {
                    let transfers = traffic::draw_transfers(world, index);
                    let on_outcome = self.payments.add_payments(index, &transfers, world.now_us);
                    submitter.engine.submit_operations(transfers, on_outcome);
                }
                // An adversary adds its claims to any write.
                let links = submitter.links.iter().flatten().map(|link| link.id);
                let lying_links =
                    links.filter(|id| processes[id.get_process_index()].machine.adversary.is_some());
                self.outbox.lock().extend(lying_links.map(|id| (id, Vec::new())));
                schedule_payment(world, index);
            }
            SubmitterEvent::Timer(_) if world.now_us < submitter.timer_us => {}
            SubmitterEvent::Timer(_) => submitter.timer_us = u64::MAX,
            SubmitterEvent::Request(id, frame) => {
                if let Some(link) = submitter.links[id.sequencer].as_ref().filter(|link| link.id == id) {
                    let sink = LinkSink { id, outbox: self.outbox.clone() };
                    admit_request(world, &mut processes[id.get_process_index()], link.client, &sink, frame);
                }
            }
            SubmitterEvent::Frames(id, frames) => submitter.receive_frames(world, id, frames),
            SubmitterEvent::AnswerLookups(_) => submitter.answer_lookups(world, processes),
        }
        submitter.run_due_work(world, &mut self.payments, index, self.origin);
        self.payments.check_outcomes(world);
    }

    /// Puts what the sequencers have written on its way.
    pub fn deliver_frames(&mut self, world: &mut World, processes: &[Process]) {
        for (id, mut frames) in std::mem::take(&mut *self.outbox.lock()) {
            let link = self.submitters[id.submitter].links[id.sequencer].as_mut();
            if let Some(link) = link.filter(|link| link.id == id && !link.is_broken) {
                let lie_delay_us = alter_frames(world, &processes[id.get_process_index()], &mut frames);
                let byte_count = frames.iter().map(Bytes::len).sum();
                world.record_sent_bytes(id.get_process_index(), byte_count);
                // A client has a connection of its own too.
                let uplink_delay_us = world.draw_uplink_delay(
                    id.get_process_index(),
                    attestlog_network::Lane::Control,
                    byte_count,
                );
                let delay_us = link.to_submitter.draw_delay(world, id, uplink_delay_us) + lie_delay_us;
                let connection =
                    Connection::ToSubmitter { from: id.get_process_index(), submitter: id.submitter };
                let size = FrameSize { byte_count, contents: Contents::default() };
                let event = Event::Submitter(SubmitterEvent::Frames(id, frames));
                world.transmit_frame(connection, size, delay_us, event);
            }
        }
    }

    /// Closes the links to sequencers that have stopped, have left or are reachable again, and opens the missing ones.
    fn update_links(&mut self, world: &mut World, processes: &[Process], index: usize) {
        let Submitter { engine, links, .. } = &mut self.submitters[index];
        // A real submitter learns an epoch from any node that it is connected to, or else polls for proofs.
        engine.add_sequencers(world.checker.get_committee());
        let nodes: Vec<_> = engine.iter_sequencers().collect();
        links.resize_with(nodes.len(), || None);
        for (sequencer, (slot, node)) in links.iter_mut().zip(nodes).enumerate() {
            let process = &processes[usize::from(node)];
            let boot = world.network.get_boot(process.machine.index);
            let is_reachable = !self.unreachable_nodes.contains(&process.machine.node);
            let closing_us = world.now_us + REMOVAL_GRACE.as_micros() as u64;
            let has_left = !world.checker.get_committee().is_sequencer(node)
                && world.now_us >= *self.closing_times_us.entry(node).or_insert(closing_us);
            if let Some(link) =
                slot.take_if(|link| has_left || (is_reachable && (link.is_broken || Some(link.boot) != boot)))
            {
                if let Some(runtime) = process.runtime.as_ref().filter(|_| Some(link.boot) == boot) {
                    runtime.replica.intake.lock().remove_client(link.client);
                }
                engine.handle_disconnect(sequencer, &NodeError::Unreachable("the connection closed".into()));
            }
            match (slot.as_mut(), process.runtime.as_ref().zip(boot)) {
                (Some(link), _) => link.is_broken |= !is_reachable,
                (None, Some((runtime, boot)))
                    if is_reachable && !has_left && process.paused_tasks.is_none() =>
                {
                    self.link_count += 1;
                    let id = LinkId { submitter: index, sequencer, node, serial: self.link_count };
                    let sink = Arc::new(LinkSink { id, outbox: self.outbox.clone() });
                    *slot = Some(Link {
                        id,
                        boot,
                        client: runtime.replica.intake.lock().add_client(sink, SUBMITTER_TOKEN),
                        decoder: EventDecoder::default(),
                        is_broken: false,
                        ping_us: None,
                        next_ping_us: 0,
                        ping_interval_us: 0,
                        to_sequencer: Stream::default(),
                        to_submitter: Stream::default(),
                    });
                }
                (None, _) => {}
            }
        }
    }
}

impl Simulation {
    /// Pays `operations` through the first production submitter. They are appended to `get_payments`.
    pub fn submit_payments(&mut self, operations: Vec<Operation>) {
        let Self { submitters, world, .. } = self;
        submitters.set_time(world, 0);
        let on_outcome = submitters.payments.add_payments(0, &operations, world.now_us);
        submitters.submitters[0].engine.submit_operations(operations, on_outcome);
        world.schedule_event(0, Event::Submitter(SubmitterEvent::Timer(0)));
    }
}

fn schedule_payment(world: &mut World, index: usize) {
    let delay_us = traffic::draw_interval_us(world, index);
    world.schedule_event(delay_us, Event::Submitter(SubmitterEvent::Pay(index)));
}

/// Lets the adversary of `process`, if any, change what it sends to a submitter. Returns the delay that it adds.
fn alter_frames(world: &World, process: &Process, frames: &mut Vec<Bytes>) -> u64 {
    let Some(adversary) = &process.machine.adversary else { return 0 };
    let decode = |frame: &Bytes| borsh::from_slice(frame).expect("a sequencer's frame decodes");
    let mut messages = frames.iter().map(decode).collect();
    let delay_us = adversary.alter_client_messages(world, &mut messages);
    *frames = messages.iter().map(encode_frame).collect();
    delay_us
}

/// Does what the client port of `attestlog-node` does with a submission.
fn admit_request(world: &mut World, process: &mut Process, client: ClientId, sink: &LinkSink, frame: Bytes) {
    if process.paused_tasks.is_some() {
        let event = Event::Submitter(SubmitterEvent::Request(sink.id, frame));
        return world.schedule_event(PAUSE_POLL_INTERVAL_US, event);
    }
    let Some(runtime) = process.runtime.as_mut() else { return };
    let Ok(ClientRequest::Submit { request_id, backlog, envelope }) = borsh::from_slice(&frame) else {
        // A submitter sends only envelopes and pings.
        return sink.send_frames(vec![encode_frame(&ServerMessage::Pong)]);
    };
    let (submitter, index) = (sink.id.submitter, process.machine.index);
    world.print_trace(format_args!("process {index} <- submitter {submitter}: {request_id}, {backlog:?}"));
    let refuse =
        |refusal| sink.send_frames(vec![encode_frame(&ServerMessage::Refused { request_id, refusal })]);
    match process.machine.treat_envelope(world, &envelope) {
        Treatment::Admit => {}
        Treatment::Delay(delay_us) => {
            return world.schedule_event(delay_us, Event::Submitter(SubmitterEvent::Request(sink.id, frame)));
        }
        Treatment::Refuse(refusal) => return refuse(refusal),
        Treatment::Drop => return,
    }
    let hashed = HashedEnvelope::new(envelope);
    let admission = runtime.replica.intake.lock().submit_envelope(client, request_id, backlog, hashed);
    admission.unwrap_or_else(refuse);
    runtime.schedule_intake_step(&process.machine, world);
}

impl Submitter {
    fn receive_frames(&mut self, world: &World, id: LinkId, frames: Vec<Bytes>) {
        let Some(link) = self.links[id.sequencer].as_mut().filter(|link| link.id == id) else { return };
        let mut verify_finality = |proof: &mut FinalityProof| {
            world.checker.epochs.verify_finality(proof)?;
            self.final_timestamp_us = self.final_timestamp_us.max(proof.header.timestamp_us);
            Ok(())
        };
        let result = frames.iter().try_for_each(|frame| {
            let message = borsh::from_slice(frame).expect("a sequencer's frame decodes");
            let event = match message {
                ServerMessage::Pong => link
                    .ping_us
                    .take()
                    .map(|sent_us| EngineEvent::RoundTrip(Duration::from_micros(world.now_us - sent_us))),
                message => link.decoder.decode_message(message, &mut verify_finality)?,
            };
            world.print_trace(format_args!(
                "submitter {} <- sequencer {}: {event:?}",
                id.submitter, id.sequencer
            ));
            event.map_or(Ok(()), |event| self.engine.handle_event(id.sequencer, event))
        });
        result.expect("no simulated sequencer sends a false receipt");
    }

    fn run_due_work(&mut self, world: &mut World, payments: &mut Payments, index: usize, origin: Instant) {
        let deadline = self.engine.run_due_work(false, |sequencer, frame| {
            let envelopes = decode_request_envelopes(&frame);
            payments.record_sent_envelopes(&envelopes);
            let link = self.links[sequencer].as_mut().expect("the engine uses only open connections");
            link.send_frame(world, frame, Contents::from_envelopes(&envelopes));
        });
        self.links.iter_mut().flatten().for_each(|link| link.send_due_ping(world));
        while let Some(request) = self.engine.pop_lookup_request() {
            self.lookups.push(request);
            let delay_us = world.draw_delay(2 * world.setup.max_network_delay_us);
            world.schedule_event(delay_us, Event::Submitter(SubmitterEvent::AnswerLookups(index)));
        }
        let to_virtual_us = |deadline: Instant| (deadline - origin).as_nanos().div_ceil(1000) as u64;
        if let Some(due_us) =
            deadline.map(|it| to_virtual_us(it.into())).filter(|due_us| *due_us < self.timer_us)
        {
            self.timer_us = due_us.max(world.now_us);
            world
                .schedule_event(self.timer_us - world.now_us, Event::Submitter(SubmitterEvent::Timer(index)));
        }
    }

    /// Stands in for the `Reader`: one random node gives the receipts, and the checker says what has expired.
    fn answer_lookups(&mut self, world: &mut World, processes: &[Process]) {
        for request in std::mem::take(&mut self.lookups) {
            let process = processes.choose(&mut world.rng).expect("a cluster has nodes");
            world.charge_thread(process.machine.index, Thread::Clients, |model| {
                request.ids.len() as u64 * model.operation_scale * model.lookup_ns
            });
            let is_ready = process.get_status().is_some_and(|status| status.ready);
            let query = Query::Lookup { ids: request.ids.iter().take(MAX_LOOKUP_IDS).copied().collect() };
            let runtime = process.runtime.as_ref().filter(|_| is_ready);
            let head = runtime.filter(|_| request.needs_head()).map(|it| it.replica.chain.get_head());
            self.final_timestamp_us = self.final_timestamp_us.max(head.map_or(0, |it| it.timestamp_us));
            let receipts: BTreeMap<_, _> =
                match runtime.map(|it| it.replica.answer_query(&query, 0).map(|it| it.answer)) {
                    Some(Ok(Answer::Lookup(answer))) => iter_outcomes(answer.receipts).collect(),
                    _ => BTreeMap::new(),
                };
            let find_result = |id| match receipts.get(id) {
                Some(receipt) => LookupResult::Found(receipt.clone()),
                None if has_expired(world, id) => LookupResult::Expired,
                None => LookupResult::Unconfirmed,
            };
            let results = request.ids.iter().map(find_result).collect();
            self.engine.handle_lookup_report(LookupReport {
                request,
                results,
                revoked_signers: BTreeSet::new(),
            });
        }
    }
}
