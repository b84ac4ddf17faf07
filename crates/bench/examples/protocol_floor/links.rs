//! One participant's TCP connections, all served by its own thread.

use std::collections::{BTreeMap, HashMap};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};

use crate::topology::{SEQUENCER_COUNT, Topology};

pub const PAYMENT_BYTES: usize = 220;
pub const VOTE_BYTES: usize = 130;
pub const CERTIFICATE_BYTES: usize = 1500;
const DIAL_TIMEOUT: Duration = Duration::from_secs(20);

/// The link of a client, and the payment's index at its generator.
pub type PaymentId = (usize, u32);
/// The leader, and the number of blocks that it has cut.
pub type BlockId = (usize, u32);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Payment(PaymentId),
    Batch(Vec<PaymentId>),
    Proposal(BlockId, Vec<PaymentId>),
    Attest(BlockId),
    Lock(BlockId),
    Commit(BlockId),
    Certificate(BlockId),
    Receipt {
        indexes: Vec<u32>,
        slow_sequencers: [bool; SEQUENCER_COUNT],
    },
    Ping {
        sent_us: u64,
    },
    Pong {
        sent_us: u64,
    },
    Heartbeat {
        view: usize,
        score_us: u64,
    },
    Takeover {
        view: usize,
    },
    Timeout {
        view: usize,
    },
    /// A generator's results, with `u64::MAX` for a payment without a receipt.
    Latencies(Vec<u64>),
}

pub struct Frame {
    pub link: usize,
    pub message: Message,
}

pub struct Links {
    /// Frames of other runs are dropped.
    pub run_index: u32,
    epoll: OwnedFd,
    /// Each stream with the bytes of its incomplete frame.
    streams: HashMap<usize, (TcpStream, Vec<u8>)>,
    outboxes: BTreeMap<usize, Vec<u8>>,
    read_buffer: Vec<u8>,
}

fn dial_node(topology: &Topology, node: usize, remote_link: usize) -> Result<TcpStream> {
    let (address, deadline) = (topology.get_address(node), Instant::now() + DIAL_TIMEOUT);
    let mut stream = loop {
        match TcpStream::connect(address) {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(100)),
            result => break result.with_context(|| format!("cannot connect to {address:?}"))?,
        }
    };
    remote_link.serialize(&mut stream)?;
    Ok(stream)
}

impl Links {
    pub fn connect(topology: &Topology, index: usize) -> Result<Self> {
        let mut streams = Vec::new();
        if index < topology.count_nodes() {
            // Only the first node dials nobody, so the nodes start to accept in the order of their indexes.
            let listener = TcpListener::bind(topology.get_address(index))?;
            for node in 0..index {
                streams.push((node, dial_node(topology, node, index)?));
            }
            for stream in listener.incoming().take(topology.count_accepted_links(index)) {
                let mut stream = stream?;
                streams.push((usize::deserialize_reader(&mut stream)?, stream));
            }
        } else {
            for client in topology.list_clients(index) {
                for sequencer in 0..SEQUENCER_COUNT {
                    let link = topology.get_client_link(client, sequencer);
                    streams.push((link, dial_node(topology, sequencer, link)?));
                }
            }
        }
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (link, stream) in &streams {
            stream.set_nodelay(true)?;
            epoll::add(&epoll, stream, epoll::EventData::new_u64(*link as u64), epoll::EventFlags::IN)?;
        }
        let streams = streams.into_iter().map(|(link, stream)| (link, (stream, Vec::new()))).collect();
        Ok(Self { run_index: 0, epoll, streams, outboxes: BTreeMap::new(), read_buffer: vec![0; 1 << 18] })
    }

    /// Pads the frame to `min_length`, the size of the real message.
    pub fn queue_frame(
        &mut self,
        links: impl IntoIterator<Item = usize>,
        message: &Message,
        min_length: usize,
    ) {
        let mut payload = borsh::to_vec(&(self.run_index, message)).expect("a vector accepts every write");
        payload.resize(payload.len().max(min_length), 0);
        for link in links {
            payload.serialize(self.outboxes.entry(link).or_default()).expect("a vector accepts every write");
        }
    }

    pub fn flush_frames(&mut self) -> Result<()> {
        for (link, bytes) in std::mem::take(&mut self.outboxes) {
            match self.streams.get_mut(&link).map(|(stream, _)| stream.write_all(&bytes)) {
                // The peer has finished its last run.
                Some(Err(error))
                    if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) => {}
                result => result.unwrap_or(Ok(()))?,
            }
        }
        Ok(())
    }

    pub fn receive_frames(&mut self, timeout: Duration) -> Result<Vec<Frame>> {
        // `epoll::wait` rounds its timeout up to milliseconds.
        poll(&mut [PollFd::new(&self.epoll, PollFlags::IN)], Some(&timeout.try_into()?))?;
        let (mut events, mut frames) = (Vec::with_capacity(256), Vec::new());
        epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::default()))?;
        for link in events.into_iter().map(|event| event.data.u64() as usize) {
            let (stream, bytes) = self.streams.get_mut(&link).context("an event names no link")?;
            let Ok(length @ 1..) = stream.read(&mut self.read_buffer) else {
                self.streams.remove(&link);
                continue;
            };
            bytes.extend(&self.read_buffer[..length]);
            let mut unread_bytes = &bytes[..];
            while let Some((length, rest)) = unread_bytes.split_first_chunk()
                && let Some((mut payload, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
            {
                let (run_index, message) = <(u32, Message)>::deserialize(&mut payload)?;
                frames.extend((run_index == self.run_index).then_some(Frame { link, message }));
                unread_bytes = rest;
            }
            *bytes = unread_bytes.to_vec();
        }
        Ok(frames)
    }
}
