//! Measures the least latency of a payment on a set of machines: the protocol's messages and syncs, with no
//! signatures, TLS, execution or reads. `docs/bench.md` describes the patterns.

mod clients;
mod links;
mod pattern;
mod sequencer;
mod topology;
mod verifier;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::clients::Clients;
use crate::links::{Frame, Links};
use crate::pattern::Pattern;
use crate::sequencer::Sequencer;
use crate::topology::{SEQUENCER_COUNT, Topology};
use crate::verifier::Verifier;

/// Run the same command on every machine, each with its own --host. The first sequencer's prints the results.
#[derive(Parser)]
struct Arguments {
    /// Each is a comma-separated list of options, and gets one run
    #[arg(required = true)]
    patterns: Vec<Pattern>,
    #[command(flatten)]
    topology: Topology,
    /// This machine's name in the lists of hosts
    #[arg(long, default_value = "127.0.0.1")]
    host: String,
    /// The directory in which verifiers sync a temporary file
    #[arg(long)]
    data: PathBuf,
    /// In Unix seconds, late enough for all machines to connect
    #[arg(long)]
    start_at: u64,
    /// The length of a run
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
}

/// A participant during one run. Times count from the start of the run.
trait Role {
    fn handle_frame(&mut self, frame: Frame, now_us: u64, links: &mut Links);
    /// Does the work that is due, and returns the time of the next, or `u64::MAX`.
    fn run_step(&mut self, now_us: u64, links: &mut Links) -> Result<u64>;
    /// Only the first sequencer has them, once every generator has reported.
    fn collect_latencies_us(&self) -> Option<Vec<u64>> {
        None
    }
}

/// Receives a run's latencies, with `u64::MAX` for a payment without a receipt.
type Reporter<'a> = &'a (dyn Fn(&Pattern, Option<Vec<u64>>) + Sync);

fn print_result(pattern: &Pattern, latencies_us: Option<Vec<u64>>) {
    let Some(mut latencies_us) = latencies_us else {
        return println!("{}: a load generator did not report before the run's end", pattern.text);
    };
    latencies_us.sort_unstable();
    let count = latencies_us.len();
    let [p50_ms, p99_ms] = [50, 99].map(|percent| match latencies_us.get(count * percent / 100) {
        Some(&u64::MAX) | None => f64::INFINITY,
        Some(latency_us) => *latency_us as f64 / 1000.0,
    });
    let unresolved_count = count - latencies_us.partition_point(|it| *it < u64::MAX);
    println!(
        "{}: p50 {p50_ms:.1} p99 {p99_ms:.1} payments {count} unresolved {unresolved_count}",
        pattern.text
    );
}

fn run_participant(arguments: &Arguments, index: usize, report: Reporter) -> Result<()> {
    let (topology, duration) = (&arguments.topology, Duration::from_secs(arguments.seconds));
    let mut links = Links::connect(topology, index)?;
    let start_at = UNIX_EPOCH + Duration::from_secs(arguments.start_at);
    let mut start =
        Instant::now() + start_at.duration_since(SystemTime::now()).context("--start-at has passed")?;
    for (run_index, pattern) in arguments.patterns.iter().enumerate() {
        links.run_index = run_index as u32;
        let mut role: Box<dyn Role> = match index {
            ..SEQUENCER_COUNT => Box::new(Sequencer::new(topology, pattern, index)),
            _ if topology.list_verifiers().contains(&index) => {
                Box::new(Verifier::new(topology, pattern, index, &arguments.data)?)
            }
            _ => Box::new(Clients::new(topology, pattern, index, duration)),
        };
        thread::sleep(start.saturating_duration_since(Instant::now()));
        while start.elapsed() < duration {
            let timer = Duration::from_micros(role.run_step(start.elapsed().as_micros() as u64, &mut links)?);
            links.flush_frames()?;
            for frame in links.receive_frames(timer.min(duration).saturating_sub(start.elapsed()))? {
                role.handle_frame(frame, start.elapsed().as_micros() as u64, &mut links);
            }
        }
        if index == 0 {
            report(pattern, role.collect_latencies_us());
        }
        start += duration;
    }
    Ok(())
}

fn run_host(arguments: &Arguments, report: Reporter) -> Result<()> {
    let topology = &arguments.topology;
    let indexes = Vec::from_iter(
        (0..topology.count_participants()).filter(|it| topology.get_host(*it) == arguments.host),
    );
    ensure!(!indexes.is_empty(), "--host {} is in no list of hosts", arguments.host);
    thread::scope(|scope| {
        for index in indexes {
            scope.spawn(move || {
                // The other threads may be waiting for this one's connection.
                if let Err(error) = run_participant(arguments, index, report) {
                    eprintln!("error: participant {index}: {error:#}");
                    std::process::exit(1);
                }
            });
        }
    });
    Ok(())
}

fn main() -> Result<()> {
    run_host(&Arguments::parse(), &print_result)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_way_to_form_a_certificate_yields_receipts() {
        let directory = tempfile::tempdir().unwrap();
        // An address of its own keeps concurrent test runs apart.
        let [_, first, second, third] = std::process::id().to_be_bytes();
        let host = format!("127.{}.{second}.{third}", first + 1);
        let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 3;
        let command = format!(
            "protocol_floor leader,rate=100 collectors,local,rate=100 origins,mesh,adaptive,steered,rate=100 \
             --seconds=2 --verifiers=4 --clients=4 --base-port=7300 --start-at={start_at} --data={} --host={host} \
             --sequencer-hosts={host} --verifier-hosts={host} --load-hosts={host}",
            directory.path().display()
        );
        let (sender, receiver) = std::sync::mpsc::channel();
        run_host(&Arguments::parse_from(command.split(' ')), &|_, it| sender.send(it).unwrap()).unwrap();
        let has_receipt =
            |latencies_us: Option<Vec<u64>>| latencies_us.unwrap().iter().any(|it| *it < u64::MAX);
        assert_eq!(Vec::from_iter(receiver.try_iter().map(has_receipt)), [true; 3]);
    }
}
