//! Runs the binary in a temporary working directory.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Output};

use attestlog_config::ClusterDirectory;

pub struct Workspace(tempfile::TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join(relative_path)
    }

    pub fn open_directory(&self, relative_path: &str) -> ClusterDirectory {
        ClusterDirectory::open(self.get_path(relative_path)).unwrap()
    }

    pub fn write_private_file(&self, relative_path: &str, contents: &str) {
        fs::write(self.get_path(relative_path), contents).unwrap();
        fs::set_permissions(self.get_path(relative_path), fs::Permissions::from_mode(0o600)).unwrap();
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_attestlog"));
        command.args(arguments.split(' ')).current_dir(self.0.path()).output().unwrap()
    }

    /// Returns the trimmed standard output.
    #[track_caller]
    pub fn expect_success(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    #[track_caller]
    pub fn expect_error(&self, arguments: &str, expected_message: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && output.stdout.is_empty(), "{arguments}: {output:?}");
        assert!(message.contains(expected_message), "{arguments}: {message}");
    }
}
