//! Secrets, settings and tokens in a cluster directory.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::Duration;

use attestlog_config::{ClusterDirectory, Scope, TOKEN_RELOAD_INTERVAL, TokenFile, TokenRecord, files};
use attestlog_types::token::derive_read_token;
use attestlog_types::wire::Scopes;

fn create_directory() -> (tempfile::TempDir, ClusterDirectory) {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path()).unwrap();
    (root, directory)
}

fn write_tokens(directory: &ClusterDirectory, tokens: &[(&str, Scope)]) {
    let records = tokens
        .iter()
        .enumerate()
        .map(|(index, &(token, scope))| (index.to_string(), TokenRecord::new(token, [scope])));
    files::write_toml(
        &directory.get_token_file_path(),
        &TokenFile { tokens: records.collect(), ..Default::default() },
    )
    .unwrap();
}

#[test]
fn key_is_private_and_never_overwritten() {
    let (_root, directory) = create_directory();
    let path = directory.get_node_key_path("verifier-0");
    files::write_seed(&path, &[7; 32]).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(files::write_seed(&path, &[8; 32]).is_err());
    assert_eq!(directory.load_node_key("verifier-0").unwrap().get_seed(), [7; 32]);

    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    let message = directory.load_node_key("verifier-0").unwrap_err().to_string();
    assert!(message.contains("mode 0640"), "{message}");
}

#[test]
fn settings_have_defaults_and_resolve_relative_paths() {
    let (root, directory) = create_directory();
    assert_eq!(directory.get_data_directory("verifier-0").unwrap(), root.path().join("data/verifier-0"));

    let text = "data_directory = 'disk'\nretention = '2days'\narchives = ['a', 's3://b']\n[tuning]\n";
    files::write_file(&directory.get_node_config_path("verifier-0"), text).unwrap();
    assert_eq!(directory.get_data_directory("verifier-0").unwrap(), root.path().join("disk"));
    assert_eq!(
        directory.load_node_config("verifier-0").unwrap().retention,
        Some(Duration::from_secs(2 * 86_400))
    );
}

#[test]
fn invalid_settings_name_the_file_and_the_field() {
    let (_root, directory) = create_directory();
    for (text, expected) in [
        ("data_dir = 'disk'", "data_dir"),
        ("worker_threads = 0", "worker_threads"),
        ("worker_threads = 100000", "worker_threads is 100000, but must be from 1 to 1024"),
        ("retention = '0s'", "retention"),
        ("retention = '1h'", "min_archive_count = 0"),
        ("retention = '1h'\narchives = ['a']", "min_archive_count = 1"),
        ("retention = '1h'\narchive_directory = 'a'\nmin_archive_count = 2", "needs 2 archives"),
        ("archives = ['a', './a/']", "twice"),
        ("archives = ['s3://bucket/a', 'S3://bucket/a/b/']", "one inside the other"),
        ("archives = ['gs://bucket']", "a directory or s3://BUCKET/PREFIX"),
        ("archives = ['']", "a directory or s3://BUCKET/PREFIX"),
        ("archives = ['data/verifier-0/archive']", "outside data_directory"),
        ("writes_archives = true", "archives is empty"),
        ("archive_snapshot_interval = '1ms'", "archive_snapshot_interval is 1ms"),
        ("retention = '1h'\narchive_directory = 'data/verifier-0/archive'", "outside data_directory"),
        ("data_directory = 'nodes'", "must not contain the node's key"),
        ("listen.peer = '127.0.0.1:0'", "the port of listen.peer is 0"),
        ("listen = { peer = '[::1]:9', http = '[::1]:9' }", "listen.peer and listen.http"),
        ("http.idle_timeout = '0s'", "http.idle_timeout is 0s"),
        ("tuning.progress_timeout = '0s'", "tuning.progress_timeout is 0s, but must be from 250ms to 1m"),
        ("tuning.progress_timeout = '1000years'", "tuning.progress_timeout is 1000years"),
        (
            "tuning = { progress_timeout = '300ms', min_block_spacing = '200ms' }",
            "twice tuning.min_block_spacing",
        ),
        ("tuning.min_block_spacing = '1s'", "tuning.min_block_spacing is 1s"),
        ("tuning.term = '0s'", "tuning.term is 0s"),
        ("tuning.max_unfinalized_blocks = 17", "from 1 to 16"),
        (
            "tuning = { max_unlocked_blocks = 4, max_unfinalized_blocks = 3 }",
            "at most tuning.max_unfinalized",
        ),
        ("tuning.max_block_operations = 65537", "from 8 to 65536"),
        ("tuning.snapshot_interval_entries = 0", "snapshot_interval_entries is 0"),
        ("tuning.max_replay_entries = 0", "max_replay_entries is 0"),
        ("tuning.dissemination.recovery_delay_us_per_megabyte = 4000000000", "from 0 to 100000"),
        ("[http]\ntls_certificate = 'certificate.pem'", "tls_private_key"),
    ] {
        files::write_file(&directory.get_node_config_path("verifier-0"), text).unwrap();
        let message = format!("{:#}", directory.load_node_config("verifier-0").unwrap_err());
        assert!(message.contains("node.toml") && message.contains(expected), "{message}");
    }
}

#[test]
fn token_store_follows_creation_and_revocation() {
    let (_root, directory) = create_directory();
    write_tokens(&directory, &[("first", Scope::Read)]);
    assert!(!files::read_text(&directory.get_token_file_path()).unwrap().contains("first"));
    let store = directory.open_token_store().unwrap();
    assert_eq!(
        store.authorize("first").map(|grant| grant.get_node_scopes()),
        Some(Scopes { read: true, monitor: true, ..Scopes::default() })
    );
    assert_eq!(store.authorize("second"), None);

    write_tokens(&directory, &[("first", Scope::Read), ("second", Scope::Submit)]);
    assert_eq!(
        store.authorize("second").map(|grant| grant.get_node_scopes()),
        Some(Scopes { relay: true, submit: true, ..Scopes::default() })
    );

    write_tokens(&directory, &[("second", Scope::Submit)]);
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    assert_eq!(store.authorize("first"), None);
}

#[test]
fn read_token_only_reads_and_ends_with_its_token() {
    let (_root, directory) = create_directory();
    let mut file = TokenFile::default();
    file.tokens.insert("all".into(), TokenRecord::new("first", Scope::ALL));
    file.tokens.insert("payer".into(), TokenRecord::new("second", [Scope::Submit]));
    files::write_toml(&directory.get_token_file_path(), &file).unwrap();
    let store = directory.open_token_store().unwrap();
    let [first, second] = ["first", "second"].map(|token| derive_read_token(token).unwrap());
    let list_scopes = |token: &str| {
        store
            .authorize(token)
            .map(|grant| Vec::from_iter(Scope::ALL.into_iter().filter(|it| grant.has_scope(*it))))
    };
    assert_eq!(
        list_scopes(&first).unwrap().into_iter().collect::<BTreeSet<_>>(),
        [Scope::Monitor, Scope::Read].into()
    );
    assert_eq!(list_scopes(&second), Some(Vec::new()));
    // Every node knows a token's public key, which precedes the signature.
    let signature_index = first.len() - 128;
    assert_eq!(list_scopes(&[&first[..signature_index], &second[signature_index..]].concat()), None);

    write_tokens(&directory, &[]);
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    assert_eq!(list_scopes(&first), None);
}

#[test]
fn invalid_or_deleted_token_file_refuses_every_token_until_it_is_repaired() {
    let (_root, directory) = create_directory();
    let path = directory.get_token_file_path();
    write_tokens(&directory, &[("first", Scope::Read)]);
    let store = directory.open_token_store().unwrap();
    for damage in [|path| fs::write(path, "[tokens"), fs::remove_file] {
        damage(&path).unwrap();
        std::thread::sleep(TOKEN_RELOAD_INTERVAL);
        assert_eq!(store.authorize("first"), None);
        write_tokens(&directory, &[("first", Scope::Read)]);
        assert!(store.authorize("first").is_some());
    }
}

#[test]
fn rewritten_file_keeps_its_mode_and_its_symbolic_links() {
    let (root, _) = create_directory();
    let [target, link, outer_link] = ["target", "link", "outer-link"].map(|name| root.path().join(name));
    symlink("target", &link).and_then(|()| symlink(&link, &outer_link)).unwrap();
    files::write_file(&outer_link, "first").unwrap();
    for mode in [0o600, 0o666, 0o440] {
        fs::set_permissions(&target, Permissions::from_mode(mode)).unwrap();
        files::write_file(&outer_link, &mode.to_string()).unwrap();
        assert_eq!(files::read_text(&target).unwrap(), mode.to_string());
        assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, mode);
        assert!(link.is_symlink() && outer_link.is_symlink());
    }
    let socket_path = root.path().join("socket");
    let _socket = std::os::unix::net::UnixListener::bind(&socket_path).unwrap();
    assert!(format!("{:#}", files::write_file(&socket_path, "").unwrap_err()).contains("not a regular file"));
}

#[test]
fn dangling_link_to_the_settings_is_not_taken_for_default_settings() {
    let (_root, directory) = create_directory();
    fs::create_dir_all(directory.get_node_directory("verifier-0")).unwrap();
    symlink("unmounted/node.toml", directory.get_node_config_path("verifier-0")).unwrap();
    assert!(directory.load_node_config("verifier-0").is_err());
}
