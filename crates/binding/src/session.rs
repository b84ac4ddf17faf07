//! One verifier, or one client with its connections.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::sync::{Arc, Mutex};

use attestlog_client::http::{Authorities, Client, ClientConfig, ClientError, ProofVerifier, decode_proof};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Genesis, SignerIndex, SigningKey};
use borsh::BorshDeserialize;

use crate::CompletionQueue;
use crate::calls::run_verification;
use crate::intake::Intake;
use crate::message::{catch_errors, create_invalid_error, encode_value, respond_with, split_request};
use crate::records::parse_currencies;
use crate::runtime::get_runtime;

/// Further log records are dropped until a call ends.
const MAX_LOG_RECORDS: usize = 1024;

#[derive(BorshDeserialize)]
struct TrustSettings {
    /// In JSON.
    genesis: String,
    /// Each is a canonical list from epoch 0 on.
    epoch_proofs: Vec<Vec<u8>>,
    checkpoints: Vec<String>,
}

impl TrustSettings {
    fn build_chain(self) -> Result<EpochChain, ClientError> {
        let mut epochs =
            EpochChain::new(Genesis::from_json(&self.genesis).map_err(create_invalid_error)?.into());
        for checkpoint in self.checkpoints {
            epochs.require_checkpoint(checkpoint.parse().map_err(create_invalid_error)?)?;
        }
        for proofs in self.epoch_proofs {
            epochs.merge_links(decode_proof("epoch_proofs", &proofs)?)?;
        }
        Ok(epochs)
    }
}

#[derive(BorshDeserialize)]
struct ServerSettings {
    gateway_urls: Vec<String>,
    gateway_token: String,
    node_urls: Vec<String>,
    node_token: String,
    signer: Option<(SignerIndex, [u8; 32])>,
    key_namespace: String,
    allowed_currencies: Vec<String>,
    ca_file: Option<Vec<u8>>,
    /// In DER.
    ca_certificates: Option<Vec<Vec<u8>>>,
}

pub struct Session {
    verifier: Arc<ProofVerifier>,
    connection: Option<Connection>,
}

struct Connection {
    intake: Arc<Intake>,
    config: ClientConfig,
    process_id: u32,
}

impl Session {
    /// `settings` hold `TrustSettings`, and for a client its verified height and `ServerSettings`. The error is
    /// a response.
    pub fn open(settings: &[u8]) -> Result<Self, Vec<u8>> {
        catch_errors(|| {
            let (trust, arguments) = split_request::<TrustSettings>(settings)?;
            let epochs = trust.build_chain()?;
            let Some((verified_height, settings)) = arguments.decode()? else {
                return Ok(Self { verifier: Arc::new(ProofVerifier::new(epochs)), connection: None });
            };
            let connection = Connection::open(epochs, verified_height, settings)?;
            Ok(Self {
                verifier: connection.intake.client.get_verifier().clone(),
                connection: Some(connection),
            })
        })
    }

    /// Returns a session with new connections, which shares what this one's calls verify. A child of `fork` must not
    /// call it on its parent's session. The error is a response.
    pub fn reopen(&self) -> Result<Self, Vec<u8>> {
        catch_errors(|| {
            let Connection { intake, config, process_id } = self.get_connection()?;
            let intake = intake.with_client(intake.client.with_new_connections(config.clone())?);
            let connection = Connection { intake, config: config.clone(), process_id: *process_id };
            Ok(Self { verifier: self.verifier.clone(), connection: Some(connection) })
        })
    }

    /// See [`Client::inherit_headers`].
    pub fn inherit_headers(&self, parent: &Self) {
        if let Some((connection, parent)) = self.connection.as_ref().zip(parent.connection.as_ref()) {
            connection.intake.client.inherit_headers(&parent.intake.client);
        }
    }

    fn get_connection(&self) -> Result<&Connection, ClientError> {
        self.connection.as_ref().ok_or_else(|| create_invalid_error("the session has no servers"))
    }

    pub fn open_with_queue(settings: &[u8]) -> Result<(Self, CompletionQueue), Vec<u8>> {
        let describe_error =
            |error| ClientError::Unavailable(format!("cannot open an event descriptor: {error}"));
        Ok((Self::open(settings)?, catch_errors(|| CompletionQueue::new().map_err(describe_error))?))
    }

    /// Runs a method that does no I/O. `get_verified_height` also works in a child of `fork`.
    pub fn call_method(&self, request: &[u8]) -> Vec<u8> {
        let response = catch_errors(|| {
            let (method, arguments) = split_request::<String>(request)?;
            match (method.as_str(), &self.connection) {
                ("get_verified_height", Some(connection)) => {
                    respond_with(connection.intake.client.get_verified_height())
                }
                _ => run_verification(&self.verifier, &method, arguments),
            }
        });
        response.unwrap_or_else(|error| error)
    }

    /// Starts a method of the client. Unless it is cancelled, `queue` gets exactly one completion with `call_id`,
    /// even if this session is dropped.
    pub fn start_call(&self, queue: &CompletionQueue, call_id: u64, request: Vec<u8>) {
        let result = catch_errors(|| {
            self.get_connection()?.intake.add_call(queue, call_id, request);
            Ok(())
        });
        result.unwrap_or_else(|response| queue.add_completion(call_id, response));
    }
}

impl Drop for Session {
    /// In a child of `fork`, closing the connections would remove the parent's from the epoll instance that both
    /// share, and could wait for a lock that no thread releases.
    fn drop(&mut self) {
        std::mem::forget(self.connection.take_if(|connection| connection.process_id != std::process::id()));
    }
}

impl Connection {
    fn open(epochs: EpochChain, verified_height: u64, settings: ServerSettings) -> Result<Self, ClientError> {
        let ServerSettings { gateway_urls, gateway_token, node_urls, node_token, .. } = settings;
        let authorities = match (settings.ca_file, settings.ca_certificates) {
            (Some(path), _) => Authorities::PemFile(OsString::from_vec(path).into()),
            (None, Some(certificates)) => Authorities::Certificates(certificates),
            (None, None) => Authorities::System,
        };
        let log_records = Arc::new(Mutex::new(Vec::new()));
        let logged_records = log_records.clone();
        let log_failure = move |is_false_reply: bool, description: String| {
            let mut records = logged_records.lock().expect("no holder panics");
            if records.len() < MAX_LOG_RECORDS {
                records.push(encode_value(&(is_false_reply, description)));
            }
        };
        let config = ClientConfig {
            gateway_urls,
            gateway_token,
            node_urls,
            node_token,
            signer: settings.signer.map(|(index, seed)| (index, SigningKey::from_seed(seed))),
            key_namespace: Some(settings.key_namespace),
            allowed_currencies: parse_currencies(&settings.allowed_currencies)?,
            verified_height,
            authorities,
            failure_logger: Some(Arc::new(log_failure)),
            ..ClientConfig::default()
        };
        let runtime = get_runtime().map_err(|error| {
            ClientError::Unavailable(format!("cannot start the client's threads: {error}"))
        })?;
        let intake = Intake::new(Client::from_epochs(epochs, config.clone())?, runtime, log_records);
        Ok(Self { intake, config, process_id: std::process::id() })
    }
}
