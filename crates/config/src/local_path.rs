//! Refuses a URL where a path is expected. The file system would take `s3://bucket/a` for the directory `s3:/bucket/a`.

use std::path::Path;

use anyhow::{Result, ensure};

/// Fails if the option or setting `name` has a URL as its `path`. The error omits `path`, which may hold a password.
///
/// Every `path` whose first component ends with a colon counts, which includes `file:/a` and `user@host:/a`.
pub fn check_local_path(name: &str, path: &Path) -> Result<()> {
    let text = path.to_string_lossy();
    ensure!(
        !text.split_once('/').is_some_and(|(first_component, _)| first_component.ends_with(':')),
        "{name} is a URL, but must be a local path; mount remote storage and give its path, or prefix ./ for a \
         directory whose name ends with a colon"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_refused_without_being_quoted_and_paths_with_colons_are_accepted() {
        let urls = [
            "s3://secret/a",
            " S3://secret",
            "s3:/secret",
            "file:///secret",
            "s3:https://secret",
            "a@b:/secret",
        ];
        for url in urls {
            let message = check_local_path("--output", Path::new(url)).unwrap_err().to_string();
            assert!(message.starts_with("--output is a URL") && !message.contains("secret"), "{message}");
        }
        for path in ["", "-", "/", "./s3:/bucket", "/mnt/s3://bucket", "backup-12:30/a", "12:30"] {
            check_local_path("--output", Path::new(path)).unwrap();
        }
    }
}
