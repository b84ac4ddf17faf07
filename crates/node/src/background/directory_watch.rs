//! Stops the node if its data directory is emptied, moved or replaced. It would otherwise go on voting into unlinked
//! files, and state blocks that no restart finds.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub fn watch_data_directory(shared: &Arc<Shared>) -> io::Result<()> {
    // The open handle keeps the inode's number from being reused.
    let journal = File::open(shared.data_directory.join("journal"))?;
    shared.spawn_thread("directory", move |shared| {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            // Any other error proves nothing.
            if check_directory(&shared.data_directory, &journal)
                .is_err_and(|it| it.kind() == ErrorKind::NotFound)
            {
                anyhow::bail!(
                    "the journal, the manifest or the segment directory of {} was removed while the node ran",
                    shared.data_directory.display()
                );
            }
        }
    })
}

fn check_directory(path: &Path, journal: &File) -> io::Result<()> {
    fs::metadata(path.join("manifest"))?;
    fs::metadata(path.join("segments"))?;
    let (opened, named) = (journal.metadata()?, fs::metadata(path.join("journal"))?);
    let is_intact = (opened.dev(), opened.ino()) == (named.dev(), named.ino())
        && fs::read_dir(path.join("journal"))?.next().is_some();
    is_intact.then_some(()).ok_or(ErrorKind::NotFound.into())
}
