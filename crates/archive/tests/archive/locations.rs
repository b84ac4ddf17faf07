use attestlog_archive::{Archive, ArchiveWriter, Location, Store};
use attestlog_types::Hash;

use crate::log::{TestLog, create_limits};
use crate::s3_server::{BUCKET, READER, S3Server, SECRET, WRITER};
use crate::storage::{TestStorage, assert_error};

#[test]
fn location_is_a_directory_or_a_bucket() {
    for text in ["archive", "/mnt/archive", "./s3://bucket", "backup-12:30/a", "s3"] {
        assert_eq!(text.parse::<Location>().unwrap(), Location::Directory(text.into()));
    }
    for (text, expected) in [("s3://a.b", "s3://a.b"), ("s3://a/", "s3://a"), ("S3://a/b/c/", "s3://a/b/c")] {
        let location: Location = text.parse().unwrap();
        assert!(matches!(location, Location::S3 { .. }) && location.to_string() == expected, "{location:?}");
    }
    let schemes =
        ["gs://secret/a", "file:///secret", "https://secret", " s3://secret", "s3:/secret", "s3:secret"];
    let buckets = [
        "s3://",
        "s3:///secret",
        "s3://a:secret@b/c",
        "s3://secret:9000/a",
        "s3://a/b//secret",
        "s3://a/../secret",
    ];
    for text in ["", " "].into_iter().chain(schemes).chain(buckets) {
        let message = text.parse::<Location>().unwrap_err().to_string();
        assert!(
            message.ends_with("s3://BUCKET/PREFIX") && !message.contains("secret"),
            "{text:?}: {message}"
        );
    }
}

/// `Store::connect` sends no request, so this test would send none even if the check were missing.
#[test]
fn bucket_needs_explicit_credentials_and_a_valid_endpoint() {
    let connect = |endpoint: &str, variables: &[(&str, &str)]| {
        let variables = variables.iter().copied().chain([("AWS_ENDPOINT_URL", endpoint)]);
        Store::connect(&"s3://a".parse().unwrap(), variables.map(|(name, value)| (name.into(), value.into())))
    };
    let (endpoint, keys) =
        ("http://127.0.0.1:1", [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")]);
    let incomplete: [&[_]; 6] = [
        &[],
        &keys[..1],
        &[("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", "")],
        &[("ACCESS_KEY_ID", "a"), ("SECRET_ACCESS_KEY", "b")],
        &[("AWS_ROLE_ARN", "a"), ("AWS_PROFILE", "a")],
        &[("AWS_CONTAINER_CREDENTIALS_FULL_URI", endpoint)],
    ];
    for variables in incomplete {
        let message = connect(endpoint, variables).err().unwrap().to_string();
        assert!(message.starts_with("no S3 credentials are set"), "{variables:?}: {message}");
    }
    assert!(connect(endpoint, &keys).is_ok());
    assert_error!(connect("127.0.0.1:1", &keys), InvalidSettings(_));
    assert_error!(connect("localhost:1", &keys), InvalidSettings(_));
}

#[test]
fn missing_directory_is_not_created() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("unmounted");
    assert_error!(Store::connect(&Location::Directory(path.clone()), []), Unavailable { .. });
    assert!(!path.exists());
}

#[tokio::test]
async fn archive_works_within_another_runtime() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::connect(&Location::Directory(directory.path().into()), []).unwrap();
    drop(Archive::open_or_create(store, Hash::ZERO).unwrap());
    assert!(directory.path().join("archive.json").exists());
}

pub fn only_an_empty_location_becomes_an_archive(storage: &TestStorage) {
    assert_error!(Archive::open(storage.connect(), Hash::ZERO), NoArchive { .. });
    storage.write_object("manifest", b"an archive of an earlier release");
    assert_error!(Archive::open_or_create(storage.connect(), Hash::ZERO), NotEmpty { .. });
    storage.delete_object("manifest");

    let barrier = std::sync::Barrier::new(8);
    let opened_count = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..8).map(|index| {
            let (store, barrier) = (storage.connect(), &barrier);
            scope.spawn(move || {
                barrier.wait();
                Archive::open_or_create(store, Hash([index; 32])).is_ok()
            })
        }));
        threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum::<usize>()
    });
    assert_eq!(opened_count, 1);

    let descriptor = String::from_utf8(storage.read_object("archive.json")).unwrap();
    storage.write_object(
        "archive.json",
        descriptor.replace("\"format_version\":1", "\"format_version\":2").as_bytes(),
    );
    assert_error!(Archive::open(storage.connect(), Hash::ZERO), UnsupportedVersion { actual: 2, .. });
    storage.write_object("archive.json", b"{");
    assert_error!(Archive::open_or_create(storage.connect(), Hash::ZERO), Damaged { .. });
}

/// No failure of the server may look like damage or like an empty archive. Stops the server.
pub fn check_s3_failures(server: &mut S3Server) {
    let error =
        Archive::open(server.connect(BUCKET, WRITER, "wrong-secret"), Hash::ZERO).err().unwrap().to_string();
    assert!(
        error.starts_with("cannot read s3://history/start/archive.json") && !error.contains("wrong-secret"),
        "{error}"
    );
    assert_error!(
        Archive::open_or_create(server.connect("missing", WRITER, SECRET), Hash::ZERO),
        Unavailable { .. }
    );

    let (log, storage) = (TestLog::new(40).with_blocks(100), server.create_storage("failures"));
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    let store = Store::connect(&storage.location, server.create_variables(READER, SECRET)).unwrap();
    let read_only_archive = Archive::open(store, log.get_head().cluster_id).unwrap();
    log.assert_archived(&read_only_archive);
    let mut writer =
        ArchiveWriter::new(&read_only_archive, &log, log.epochs.clone(), create_limits()).unwrap();
    assert_error!(writer.write_object(1..=10), Unavailable { action: "write", .. });

    // S3 returns 1,000 names a page, and these sort before the objects.
    let name = log.create_reader(&archive).read_back(&log, 1).unwrap();
    let prefix = name.format_path().rsplit_once('/').unwrap().0.to_owned();
    (0..1100).for_each(|index| storage.write_object(&format!("{prefix}/0-{index}"), b""));
    log.assert_archived(&archive);

    let reader = log.create_reader(&archive);
    reader.read_back(&log, 1).unwrap();
    server.stop();
    assert_error!(reader.read_back(&log, 1), Unavailable { .. });
    assert_error!(reader.find_receipt(&log.find_outcome(1).0), Unavailable { .. });
    assert_error!(log.read_archived_blocks(&archive), Unavailable { .. });
}
