//! Keeps equivocation evidence and divergence reports, in a file that outlives the data directory.

use std::collections::{HashMap, VecDeque};
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use parking_lot::Mutex;

use crate::metrics::Metrics;

const MAX_LISTED_REPORTS: usize = 256;
/// Keeps a faulty peer from filling the disk. With one limit for the file, it could cause harmless reports
/// until the evidence against it found no room.
const MAX_BYTES_PER_KIND: usize = 16 << 20;

pub struct ReportLog {
    path: PathBuf,
    recent: Mutex<VecDeque<String>>,
    stored_bytes_by_kind: Mutex<HashMap<String, usize>>,
}

impl ReportLog {
    /// Counts the stored reports in `metrics`, so that a restart before the next scrape hides none from the alerts.
    pub fn open(path: PathBuf, metrics: &Metrics) -> Self {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let log = Self { path, recent: Mutex::default(), stored_bytes_by_kind: Mutex::default() };
        let mut counts_by_kind = HashMap::<String, u64>::new();
        for line in text.lines() {
            let Some(kind) = parse_kind(line) else { continue };
            *counts_by_kind.entry(kind.clone()).or_default() += 1;
            *log.stored_bytes_by_kind.lock().entry(kind).or_default() += line.len();
            log.remember_report(line.to_owned());
        }
        for (kind, count) in counts_by_kind {
            metrics.reports.get_or_create(&[("kind", kind.leak())]).inc_by(count);
        }
        log
    }

    pub fn list_reports(&self) -> Vec<String> {
        self.recent.lock().iter().cloned().collect()
    }

    /// `report` is one line of JSON.
    pub fn add_report(&self, report: String) {
        if let Err(error) = self.append_line(&report) {
            tracing::error!(path = %self.path.display(), %error, "cannot store a report");
        }
        self.remember_report(report);
    }

    fn remember_report(&self, report: String) {
        let mut recent = self.recent.lock();
        if recent.len() == MAX_LISTED_REPORTS {
            recent.pop_front();
        }
        recent.push_back(report);
    }

    fn append_line(&self, line: &str) -> io::Result<()> {
        // A divergence report quotes log entries.
        let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(&self.path)?;
        let mut stored_bytes_by_kind = self.stored_bytes_by_kind.lock();
        if file.metadata()?.len() == 0 {
            stored_bytes_by_kind.clear();
        }
        let stored_bytes = stored_bytes_by_kind.entry(parse_kind(line).unwrap_or_default()).or_default();
        if *stored_bytes > MAX_BYTES_PER_KIND {
            return Err(io::Error::other(format!(
                "the file holds over {MAX_BYTES_PER_KIND} bytes of reports of this kind; move it away"
            )));
        }
        *stored_bytes += line.len();
        file.write_all(format!("{line}\n").as_bytes())
    }
}

fn parse_kind(line: &str) -> Option<String> {
    Some(serde_json::from_str::<serde_json::Value>(line).ok()?["kind"].as_str()?.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evidence_survives_a_flood_of_other_reports_and_is_counted_after_a_restart() {
        let path = std::env::temp_dir().join(format!("attestlog-reports-{}.jsonl", rand::random::<u64>()));
        let log = ReportLog::open(path.clone(), &Metrics::new(false));
        let large_report =
            format!(r#"{{"kind":"invalid_block","text":"{}"}}"#, "x".repeat(MAX_BYTES_PER_KIND / 2));
        (0..3).for_each(|_| log.add_report(large_report.clone()));
        log.add_report(r#"{"kind":"equivocation"}"#.into());

        let metrics = Metrics::new(false);
        assert_eq!(
            ReportLog::open(path.clone(), &metrics).list_reports().last().unwrap(),
            r#"{"kind":"equivocation"}"#
        );
        std::fs::remove_file(path).unwrap();
        let get_count = |kind| metrics.reports.get_or_create(&[("kind", kind)]).get();
        assert_eq!(["invalid_block", "equivocation", "divergence"].map(get_count), [2, 1, 0]);
    }
}
