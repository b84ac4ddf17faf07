//! Blocking calls to an `object_store` client, on a runtime of their own.

use std::error::Error;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::error::{ArchiveError, Result};
use crate::location::{Location, REQUEST_TIMEOUT, create_s3_client};

const RUNTIME_THREAD_COUNT: usize = 2;
const MAX_CONCURRENT_CALLS: usize = 64;

/// Totals since the connection. Retries and the further pages of a listing are not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestCounts {
    pub request_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// When each call began that has not returned.
#[derive(Default)]
pub(crate) struct PendingCalls(Mutex<Vec<Instant>>);

impl PendingCalls {
    /// The call lasts until the result is dropped.
    pub fn begin_call(&self) -> impl Drop {
        let start = Instant::now();
        self.0.lock().push(start);
        scopeguard::guard((), move |()| {
            let starts = &mut *self.0.lock();
            starts.iter().position(|other| *other == start).map(|index| starts.swap_remove(index));
        })
    }

    pub fn find_oldest_age(&self) -> Option<Duration> {
        self.0.lock().iter().min().map(Instant::elapsed)
    }
}

/// The names directly below a prefix.
#[derive(Default)]
pub(crate) struct Listing {
    pub prefixes: Vec<String>,
    pub objects: Vec<String>,
}

/// The objects of one location. Paths are relative to it.
pub struct Store {
    location: Location,
    client: Arc<dyn ObjectStore>,
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    pending_calls: Arc<PendingCalls>,
    request_count: AtomicU64,
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
}

impl Store {
    /// Takes the endpoint and the credentials of a bucket from the `AWS_*` ones of `variables`, and sends no request.
    /// A directory must exist, so that a volume that is not mounted is an error.
    pub fn connect(
        location: &Location,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self> {
        let create_error = |error: &dyn Error| ArchiveError::Unavailable {
            action: "open",
            url: location.to_string(),
            reason: format_causes(error),
        };
        let client: Arc<dyn ObjectStore> = match location {
            Location::Directory(path) => Arc::new(
                LocalFileSystem::new_with_prefix(path)
                    .map_err(|error| create_error(&error))?
                    .with_fsync(true),
            ),
            Location::S3 { bucket, prefix } => create_s3_client(bucket, prefix, variables)?,
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(RUNTIME_THREAD_COUNT).thread_name("archive").enable_all().build();
        Ok(Self {
            location: location.clone(),
            client,
            runtime: Some(runtime.map_err(|error| create_error(&error))?),
            pending_calls: Arc::default(),
            request_count: 0.into(),
            read_bytes: 0.into(),
            written_bytes: 0.into(),
        })
    }

    pub(crate) fn with_pending_calls(mut self, pending_calls: Arc<PendingCalls>) -> Self {
        self.pending_calls = pending_calls;
        self
    }

    pub fn get_location(&self) -> &Location {
        &self.location
    }

    pub fn get_request_counts(&self) -> RequestCounts {
        let [request_count, read_bytes, written_bytes] =
            [&self.request_count, &self.read_bytes, &self.written_bytes]
                .map(|count| count.load(Ordering::Relaxed));
        RequestCounts { request_count, read_bytes, written_bytes }
    }

    pub(crate) fn format_url(&self, path: &str) -> String {
        format!("{}/{path}", self.location)
    }

    pub(crate) fn create_damage_error(&self, path: &str, reason: impl ToString) -> ArchiveError {
        ArchiveError::Damaged { url: self.format_url(path), reason: reason.to_string() }
    }

    /// Writes the object atomically and durably, over any that has this path.
    pub(crate) fn write_object(&self, path: &str, parts: Vec<Bytes>) -> Result<()> {
        let payload = PutPayload::from_iter(parts);
        self.written_bytes.fetch_add(payload.content_length() as u64, Ordering::Relaxed);
        self.run_request(
            "write",
            path,
            |client, path| async move { client.put(&path, payload).await.map(drop) },
        )
    }

    /// Like [`Self::write_object`], but keeps an object that exists.
    pub(crate) fn create_object(&self, path: &str, bytes: Bytes) -> Result<()> {
        let is_directory = matches!(self.location, Location::Directory(_));
        self.run_request("create", path, |client, path| async move {
            match client.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                // That mode needs a hard link, which many network file systems lack.
                Err(_) if is_directory => match client.head(&path).await {
                    Err(object_store::Error::NotFound { .. }) => {
                        client.put(&path, bytes.into()).await.map(drop)
                    }
                    result => result.map(drop),
                },
                result => result.map(drop),
            }
        })
    }

    pub(crate) fn delete_object(&self, path: &str) -> Result<()> {
        match self.run_request("delete", path, |client, path| async move { client.delete(&path).await }) {
            Err(ArchiveError::MissingObject { .. }) => Ok(()),
            result => result,
        }
    }

    pub(crate) fn read_object(&self, path: &str, max_bytes: u64) -> Result<Bytes> {
        let bytes = self.run_request("read", path, |client, path| async move {
            let response = client.get(&path).await?;
            if response.meta.size > max_bytes { Ok(None) } else { response.bytes().await.map(Some) }
        })?;
        let bytes =
            bytes.ok_or_else(|| self.create_damage_error(path, format!("it exceeds {max_bytes} bytes")))?;
        self.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }

    /// Reads the non-empty `ranges` at once, each with one request and in full.
    pub(crate) fn read_ranges(&self, path: &str, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>> {
        let expected_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let end = ranges.iter().map(|range| range.end).max().unwrap_or_default();
        self.request_count.fetch_add(ranges.len().saturating_sub(1) as u64, Ordering::Relaxed);
        let result = self.run_request("read", path, |client, path| async move {
            try_join_all(ranges.into_iter().map(|range| client.get_range(&path, range))).await
        });
        let is_truncated = match &result {
            Ok(parts) => parts.iter().map(|part| part.len() as u64).sum::<u64>() != expected_bytes,
            // A range that begins above the end fails like a request that was refused.
            Err(ArchiveError::Unavailable { .. }) => {
                let metadata =
                    self.run_request("read", path, |client, path| async move { client.head(&path).await });
                metadata.is_ok_and(|metadata| metadata.size < end)
            }
            Err(_) => false,
        };
        if is_truncated {
            return Err(self.create_damage_error(path, format!("it ends before byte {end}")));
        }
        result.inspect(|_| _ = self.read_bytes.fetch_add(expected_bytes, Ordering::Relaxed))
    }

    pub(crate) fn list_names(&self, prefix: &str) -> Result<Listing> {
        let result = self.run_request("list", prefix, |client, prefix| async move {
            client.list_with_delimiter(Some(&prefix)).await
        })?;
        let get_name = |path: &Path| path.filename().map(String::from);
        Ok(Listing {
            prefixes: result.common_prefixes.iter().filter_map(get_name).collect(),
            objects: result.objects.iter().filter_map(|object| get_name(&object.location)).collect(),
        })
    }

    /// Waits on a channel, since `Runtime::block_on` panics on a thread of another runtime.
    fn run_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        action: &'static str,
        path: &str,
        create_request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let (request, (sender, receiver)) =
            (create_request(self.client.clone(), path.into()), mpsc::channel());
        self.runtime
            .as_ref()
            .expect("the store is not being dropped")
            .spawn(async move { sender.send(request.await).ok() });
        let create_error = |reason| ArchiveError::Unavailable { action, url: self.format_url(path), reason };
        let _call = self.pending_calls.begin_call();
        // The client of a bucket has its own timeout.
        let timeout =
            if let Location::Directory(_) = self.location { REQUEST_TIMEOUT } else { Duration::MAX };
        match receiver.recv_timeout(timeout) {
            Ok(Ok(value)) => Ok(value),
            // A write gets this error if the bucket does not exist.
            Ok(Err(object_store::Error::NotFound { .. })) if matches!(action, "read" | "delete") => {
                Err(ArchiveError::MissingObject { url: self.format_url(path) })
            }
            Ok(Err(error)) => Err(create_error(format_causes(&error))),
            Err(mpsc::RecvTimeoutError::Timeout) => {
                Err(create_error(format!("no answer within {timeout:?}")))
            }
            Err(mpsc::RecvTimeoutError::Disconnected) => Err(create_error("the client has panicked".into())),
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        // A plain drop would wait for a volume that hangs, and panics within another runtime.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// The root cause, such as a refused connection, is often missing from the message.
pub(crate) fn format_causes(error: &dyn Error) -> String {
    let (message, root) =
        (error.to_string(), std::iter::successors(error.source(), |cause| (*cause).source()).last());
    match root.map(ToString::to_string).filter(|root| !message.contains(root)) {
        Some(root) => format!("{message}: {root}"),
        None => message,
    }
}

/// Maps `items` on a thread each, so that their requests overlap.
pub(crate) fn map_concurrently<T: Sync, U: Send>(items: &[T], map: impl Fn(&T) -> U + Sync) -> Vec<U> {
    if let [item] = items {
        return vec![map(item)];
    }
    let map_chunk = |chunk: &[T]| {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(chunk.iter().map(|item| scope.spawn(|| map(item))));
            Vec::from_iter(
                threads
                    .into_iter()
                    .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))),
            )
        })
    };
    items.chunks(MAX_CONCURRENT_CALLS).flat_map(map_chunk).collect()
}
