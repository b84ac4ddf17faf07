//! Secrets, settings and tokens in a cluster directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use attestlog_config::{ClusterDirectory, Scope, TOKEN_RELOAD_INTERVAL, TokenFile, TokenRecord, files};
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
    files::write_toml(&directory.get_token_file_path(), &TokenFile { tokens: records.collect() }).unwrap();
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

    let text = "data_directory = 'disk'\nretention = '2days'\n[tuning]\n";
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
        ("retention = '0s'", "retention"),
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
    assert_eq!(store.authorize("first"), Some(Scopes { read: true, monitor: true, ..Scopes::default() }));
    assert_eq!(store.authorize("second"), None);

    write_tokens(&directory, &[("first", Scope::Read), ("second", Scope::Submit)]);
    assert_eq!(store.authorize("second"), Some(Scopes { relay: true, submit: true, ..Scopes::default() }));

    write_tokens(&directory, &[("second", Scope::Submit)]);
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    assert_eq!(store.authorize("first"), None);
}

#[test]
fn invalid_token_file_keeps_the_tokens_and_a_deleted_one_revokes_them() {
    let (_root, directory) = create_directory();
    write_tokens(&directory, &[("first", Scope::Read)]);
    let store = directory.open_token_store().unwrap();

    fs::write(directory.get_token_file_path(), "[tokens").unwrap();
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    assert!(store.authorize("first").is_some());

    fs::remove_file(directory.get_token_file_path()).unwrap();
    std::thread::sleep(TOKEN_RELOAD_INTERVAL);
    assert_eq!(store.authorize("first"), None);
}
