//! Keeps equivocation evidence and divergence reports, in a file that outlives the data directory.

use std::collections::VecDeque;
use std::fs::OpenOptions;
use std::io::Write;
use std::path::PathBuf;

use parking_lot::Mutex;

use crate::metrics::{Metrics, REPORT_KINDS};

const MAX_LISTED_REPORTS: usize = 256;
/// A larger file takes no more reports, so that a faulty peer cannot fill the disk.
const MAX_FILE_BYTES: u64 = 16 << 20;

pub struct ReportLog {
    path: PathBuf,
    recent: Mutex<VecDeque<String>>,
}

impl ReportLog {
    /// Counts the stored reports in `metrics`, so that a restart before the next scrape hides none from the alerts.
    pub fn open(path: PathBuf, metrics: &Metrics) -> Self {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let mut lines = Vec::new();
        for line in text.lines() {
            let Ok(report) = serde_json::from_str::<serde_json::Value>(line) else { continue };
            lines.push(line);
            if let Some(kind) = REPORT_KINDS.into_iter().find(|kind| report["kind"] == *kind) {
                metrics.reports.get_or_create(&[("kind", kind)]).inc();
            }
        }
        let recent = lines[lines.len().saturating_sub(MAX_LISTED_REPORTS)..]
            .iter()
            .map(|line| line.to_string())
            .collect();
        Self { path, recent: Mutex::new(recent) }
    }

    pub fn list_reports(&self) -> Vec<String> {
        self.recent.lock().iter().cloned().collect()
    }

    /// `report` is one line of JSON.
    pub fn add_report(&self, report: String) {
        if let Err(error) = self.append_line(&report) {
            tracing::error!(path = %self.path.display(), %error, "cannot store a report");
        }
        let mut recent = self.recent.lock();
        if recent.len() == MAX_LISTED_REPORTS {
            recent.pop_front();
        }
        recent.push_back(report);
    }

    fn append_line(&self, line: &str) -> std::io::Result<()> {
        let mut file = OpenOptions::new().create(true).append(true).open(&self.path)?;
        if file.metadata()?.len() > MAX_FILE_BYTES {
            return Err(std::io::Error::other(format!(
                "the file exceeds {MAX_FILE_BYTES} bytes; move it away"
            )));
        }
        file.write_all(format!("{line}\n").as_bytes())
    }
}
