//! One background process, tracked through a locked pid file.
//!
//! The process inherits an exclusive `flock` on its pid file as its standard input. The kernel
//! releases the lock when the process exits, so neither a zombie nor an unrelated process that
//! reuses the pid can appear to be running.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::process::{self, Pid, Signal};

pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PID_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_BYTES: u64 = 16 * 1024;
const LOG_TAIL_LINES: usize = 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Lifetime {
    /// The process outlives the command that starts it.
    Detached,
    /// The kernel kills the process when the thread that started it exits.
    BoundToParent,
}

pub struct BackgroundProcess {
    pid_path: PathBuf,
    pub log_path: PathBuf,
}

impl BackgroundProcess {
    /// Refers to the process whose `pid` and `output.log` files are in `directory`.
    pub fn new(directory: &Path) -> Self {
        Self { pid_path: directory.join("pid"), log_path: directory.join("output.log") }
    }

    /// Returns the pid if the process is running or paused.
    pub fn read_pid(&self) -> Result<Option<Pid>> {
        let deadline = Instant::now() + PID_WRITE_TIMEOUT;
        while let Some(text) = self.read_locked_file().with_context(|| self.describe_pid_error())? {
            if let Some(pid) = text.strip_suffix('\n').and_then(|digits| Pid::from_raw(digits.parse().ok()?))
            {
                return Ok(Some(pid));
            }
            // A concurrent `spawn` holds the lock but has not written the pid yet.
            ensure!(Instant::now() < deadline, "{} is locked but holds no pid", self.pid_path.display());
            sleep(POLL_INTERVAL);
        }
        Ok(None)
    }

    /// Starts `command` in its own process group, appending its output to the log. The caller must
    /// exclude concurrent calls and must have seen that the process is not running.
    pub fn spawn(&self, mut command: Command, lifetime: Lifetime) -> Result<Child> {
        let mut pid_file = File::create(&self.pid_path).with_context(|| self.describe_pid_error())?;
        pid_file.lock().with_context(|| self.describe_pid_error())?;
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.with_context(|| format!("cannot open {}", self.log_path.display()))?;
        command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log);
        start_process_group(&mut command, lifetime);
        let mut child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
        if let Err(error) = pid_file.write_all(format!("{}\n", child.id()).as_bytes()) {
            child.kill()?;
            return Err(error).with_context(|| self.describe_pid_error());
        }
        Ok(child)
    }

    /// Does nothing if the process is not running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.read_pid()? else { return Ok(()) };
        match process::kill_process(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => {
                Err(error).with_context(|| format!("cannot send {signal:?} to pid {}", pid.as_raw_nonzero()))
            }
        }
    }

    /// Returns the last lines of the log.
    pub fn read_log_tail(&self) -> Result<String> {
        let mut log = File::open(&self.log_path)?;
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut bytes = Vec::new();
        log.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        Ok(lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n"))
    }

    /// Returns the contents of the pid file if a process holds its lock.
    fn read_locked_file(&self) -> io::Result<Option<String>> {
        let file = match File::open(&self.pid_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => io::read_to_string(file).map(Some),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn describe_pid_error(&self) -> String {
        format!("cannot use the pid file {}", self.pid_path.display())
    }
}

/// Sends SIGTERM to all `processes`, then SIGKILL to those still running after `grace_period`.
/// Returns when all have exited.
pub fn stop_processes(processes: &[&BackgroundProcess], grace_period: Duration) -> Result<()> {
    // A paused process handles SIGTERM only after SIGCONT.
    let phases: [(&[Signal], _); 2] =
        [(&[Signal::TERM, Signal::CONT], grace_period), (&[Signal::KILL], KILL_TIMEOUT)];
    let mut running = processes.to_vec();
    for (signals, timeout) in phases {
        for &signal in signals {
            running.iter().try_for_each(|process| process.send_signal(signal))?;
        }
        running = wait_for_exit(running, timeout)?;
    }
    let pid_paths: Vec<_> = running.iter().map(|process| &process.pid_path).collect();
    ensure!(pid_paths.is_empty(), "the processes of {pid_paths:?} still run {KILL_TIMEOUT:?} after SIGKILL");
    Ok(())
}

/// Returns the processes that are still running after `timeout`.
fn wait_for_exit(mut running: Vec<&BackgroundProcess>, timeout: Duration) -> Result<Vec<&BackgroundProcess>> {
    let deadline = Instant::now() + timeout;
    while let Some(process) = running.last() {
        if process.read_pid()?.is_none() {
            running.pop();
        } else if Instant::now() < deadline {
            sleep(POLL_INTERVAL);
        } else {
            break;
        }
    }
    Ok(running)
}

/// Keeps the terminal's signals away from the process that `command` starts.
///
/// A new session would do so too, but Linux shares the CPU equally among sessions, so one node's sealing
/// would delay another's votes. See `journal/local-cluster.md`.
#[allow(unsafe_code)]
fn start_process_group(command: &mut Command, lifetime: Lifetime) {
    let prepare_child = move || {
        process::setpgid(None, None)?;
        if lifetime == Lifetime::BoundToParent {
            #[cfg(target_os = "linux")]
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
        }
        Ok(())
    };
    // SAFETY: between fork and exec the closure only makes system calls; it neither allocates nor locks.
    unsafe { command.pre_exec(prepare_child) };
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    fn spawn_script(process: &BackgroundProcess, script: &str) -> Child {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{script}; echo started; exec sleep 600")]);
        let child = process.spawn(command, Lifetime::BoundToParent).unwrap();
        while !process.read_log_tail().unwrap().contains("started") {
            sleep(POLL_INTERVAL);
        }
        child
    }

    #[test]
    fn unlocked_pid_file_of_a_live_process_is_stale() {
        let directory = tempfile::tempdir().unwrap();
        let process = BackgroundProcess::new(directory.path());
        std::fs::write(&process.pid_path, format!("{}\n", std::process::id())).unwrap();
        assert_eq!(process.read_pid().unwrap(), None);
    }

    #[test]
    fn paused_process_gets_sigterm_and_its_zombie_is_not_running() {
        let directory = tempfile::tempdir().unwrap();
        let process = BackgroundProcess::new(directory.path());
        let mut child = spawn_script(&process, "true");
        process.send_signal(Signal::STOP).unwrap();
        assert_eq!(process.read_pid().unwrap(), Some(Pid::from_child(&child)));

        stop_processes(&[&process], Duration::from_secs(60)).unwrap();
        assert_eq!(process.read_pid().unwrap(), None);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    }

    #[test]
    fn process_that_ignores_sigterm_gets_sigkill() {
        let directory = tempfile::tempdir().unwrap();
        let process = BackgroundProcess::new(directory.path());
        let mut child = spawn_script(&process, "trap '' TERM");
        stop_processes(&[&process], Duration::from_millis(50)).unwrap();
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }
}
