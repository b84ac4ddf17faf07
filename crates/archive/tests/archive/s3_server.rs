//! SeaweedFS on loopback. `ATTESTLOG_WEED` names its program, which is `weed` by default.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_archive::{Archive, Location, Store};
use attestlog_types::Hash;
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use serde_json::json;
use tempfile::TempDir;

use crate::storage::TestStorage;

pub const BUCKET: &str = "history";
pub const WRITER: &str = "writer";
pub const READER: &str = "reader";
pub const SECRET: &str = "secret-of-this-test";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const PORT_OPTIONS: [&str; 8] = [
    "master.port",
    "master.port.grpc",
    "s3.port",
    "s3.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

pub struct S3Server {
    process: Child,
    endpoint: String,
    directory: TempDir,
}

fn create_command(directory: &TempDir) -> Command {
    let mut command = Command::new(std::env::var_os("ATTESTLOG_WEED").unwrap_or("weed".into()));
    let log = File::options().create(true).append(true).open(directory.path().join("log")).unwrap();
    command
        .current_dir(directory)
        .env("TMPDIR", directory.path())
        .stdout(log.try_clone().unwrap())
        .stderr(log);
    command
}

/// `ATTESTLOG_WEED_PORT` is the first of eight ports. Without it the system picks them.
fn select_ports() -> [u16; 8] {
    let first_port = std::env::var("ATTESTLOG_WEED_PORT").ok().map(|port| port.parse::<u16>().unwrap());
    let bind_port =
        |index| TcpListener::bind(("127.0.0.1", first_port.map_or(0, |first| first + index as u16)));
    std::array::from_fn(bind_port)
        .each_ref()
        .map(|listener| listener.as_ref().unwrap().local_addr().unwrap().port())
}

impl S3Server {
    /// Returns `None` if the program is not installed, except in CI.
    pub fn start() -> Option<Self> {
        let (directory, ports) = (tempfile::tempdir().unwrap(), select_ports());
        let create_identity = |name, actions: &[&str]| json!({"name": name, "credentials": [{"accessKey": name, "secretKey": SECRET}], "actions": actions});
        let identities =
            [create_identity(WRITER, &["Read", "List", "Write"]), create_identity(READER, &["Read", "List"])];
        std::fs::write(directory.path().join("s3.json"), json!({ "identities": identities }).to_string())
            .unwrap();
        let path = directory.path().display();
        let process = create_command(&directory)
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args([
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=32",
            ])
            .args([
                format!("-filer.localSocket={path}/filer.socket"),
                format!("-s3.localSocket={path}/s3.socket"),
            ])
            .args(PORT_OPTIONS.iter().zip(ports).map(|(option, port)| format!("-{option}={port}")))
            .spawn();
        if process.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)
            && std::env::var_os("CI").is_none()
        {
            eprintln!("skipped: SeaweedFS is not installed");
            return None;
        }
        let process = process.expect("cannot start SeaweedFS");
        let mut server = Self { process, endpoint: format!("http://127.0.0.1:{}", ports[2]), directory };
        server.wait_until(|_| std::net::TcpStream::connect(("127.0.0.1", ports[2])).is_ok());
        server.wait_until(|server| {
            server.create_bucket(&format!("127.0.0.1:{}.{}", ports[0], ports[1]));
            let store = server.connect(BUCKET, WRITER, SECRET);
            Archive::open_or_create(store, Hash::ZERO).inspect_err(|error| eprintln!("{error}")).is_ok()
        });
        Some(server)
    }

    fn create_bucket(&self, master_address: &str) {
        let mut command = create_command(&self.directory);
        let mut shell =
            command.args(["shell", "-master", master_address]).stdin(Stdio::piped()).spawn().unwrap();
        writeln!(shell.stdin.take().unwrap(), "s3.bucket.create -name {BUCKET}").unwrap();
        shell.wait().unwrap();
    }

    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + START_TIMEOUT;
        while !condition(self) {
            let is_running = self.process.try_wait().unwrap().is_none();
            let read_log = || std::fs::read_to_string(self.directory.path().join("log")).unwrap();
            assert!(is_running && Instant::now() < deadline, "SeaweedFS did not start:\n{}", read_log());
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    pub fn create_variables(&self, access_key: &str, secret_key: &str) -> Vec<(String, String)> {
        let variables = [
            ("AWS_ENDPOINT_URL", &*self.endpoint),
            ("AWS_ACCESS_KEY_ID", access_key),
            ("AWS_SECRET_ACCESS_KEY", secret_key),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }

    /// Connects to the prefix that the start has made an archive of the cluster id zero.
    pub fn connect(&self, bucket: &str, access_key: &str, secret_key: &str) -> Store {
        let location = format!("s3://{bucket}/start").parse().unwrap();
        Store::connect(&location, self.create_variables(access_key, secret_key)).unwrap()
    }

    pub fn create_storage(&self, name: &str) -> TestStorage {
        let builder = AmazonS3Builder::new().with_endpoint(&self.endpoint).with_allow_http(true);
        let builder =
            builder.with_bucket_name(BUCKET).with_access_key_id(WRITER).with_secret_access_key(SECRET);
        let client = PrefixStore::new(builder.build().unwrap(), format!("tests/{name}"));
        let location: Location = format!("s3://{BUCKET}/tests/{name}").parse().unwrap();
        TestStorage::new(location, self.create_variables(WRITER, SECRET), Arc::new(client))
    }

    pub fn stop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.stop();
    }
}
