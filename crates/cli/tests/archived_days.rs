//! The commands on an archive of several simulated days, which daily backups have written.

#[expect(dead_code, reason = "no cluster runs")]
mod common;
#[path = "../../tools/examples/generate_archive/daily_log.rs"]
mod daily_log;

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use attestlog_archive::{
    Archive, ArchiveError, ArchiveReader, Location, ObjectLimits, Store, restore_log, write_backup,
};
use attestlog_storage::{
    BackupSummary, Completeness, DirectoryLock, File, FileSystem, OpenMode, RealFileSystem, RestoredLog,
    RetentionConfig, StorageConfig, open_archive, open_store,
};
use attestlog_types::TransferId;
use attestlog_types::epoch::EpochChain;
use clap::Parser;
use common::Workspace;
use parking_lot::Mutex;
use serde_json::{Value, json};

const BLOCKS_PER_DAY: u64 = 10;
const LAST_HEIGHT: u64 = 5 * BLOCKS_PER_DAY;
const ARCHIVE: &str = "--archive archive --genesis data/genesis.json";
const DATA_DIRECTORY: &str = "--archive data --genesis data/genesis.json";

/// `data` holds January 2 to 6, and `archive` lacks the last of them.
struct Days {
    workspace: Workspace,
    epochs: EpochChain,
    archive: Archive,
}

impl Days {
    fn generate() -> Self {
        let workspace = Workspace::new();
        let [data, archive] = ["data", "archive"].map(|name| workspace.get_path(name));
        fs::create_dir(&archive).unwrap();
        let options =
            "--accounts=200 --transfers=25000 --transfers-per-day=5000 --block-size=500 --skip-last-backup";
        let paths = ["generate", data.to_str().unwrap(), "--archive", archive.to_str().unwrap()];
        daily_log::generate_log(&daily_log::Arguments::parse_from(
            paths.into_iter().chain(options.split(' ')),
        ))
        .unwrap();
        let epochs = attestlog_config::load_epoch_chain(&data.join("genesis.json")).unwrap();
        let store = Store::connect(&Location::Directory(archive), []).unwrap();
        Self {
            archive: Archive::open(store, epochs.get_genesis().get_cluster_id()).unwrap(),
            workspace,
            epochs,
        }
    }

    fn write_backup(&self) -> Result<BackupSummary, ArchiveError> {
        let source = (Arc::new(RealFileSystem) as _, &*self.workspace.get_path("data"));
        write_backup(
            &self.archive,
            source,
            &self.epochs,
            Completeness::Whole,
            ObjectLimits::default(),
            &|_, _| {},
        )
    }

    fn restore(
        &self,
        name: &str,
        completeness: Completeness,
        retention: Option<Duration>,
    ) -> Result<BackupSummary, ArchiveError> {
        let log = RestoredLog::lock(
            Arc::new(RealFileSystem),
            &self.workspace.get_path(name),
            self.epochs.get_genesis().clone(),
        )?;
        restore_log(
            &ArchiveReader::open(&self.archive, &self.epochs)?,
            log,
            completeness,
            retention,
            &|_, _| {},
        )
    }

    /// Returns the report, also that of a failure.
    fn run_json(&self, arguments: &str) -> Value {
        let output = self.workspace.run_command(&format!("{arguments} --json"));
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{arguments}: {output:?}"))
    }

    fn export_table(&self, arguments: &str, source: &str) -> String {
        self.workspace.expect_success(&format!("export {arguments} --output table.csv {source}"));
        fs::read_to_string(self.workspace.get_path("table.csv")).unwrap()
    }

    /// Returns the inode of each file whose path contains `pattern`.
    fn list_files(&self, pattern: &str) -> BTreeMap<PathBuf, u64> {
        fn visit_path(path: &Path, files: &mut BTreeMap<PathBuf, u64>) {
            match path.read_dir() {
                Ok(entries) => entries.for_each(|entry| visit_path(&entry.unwrap().path(), files)),
                Err(_) => _ = files.insert(path.into(), path.metadata().unwrap().ino()),
            }
        }
        let mut files = BTreeMap::new();
        visit_path(&self.workspace.get_path(""), &mut files);
        files.retain(|path, _| path.to_str().unwrap().contains(pattern));
        files
    }

    /// `day` counts from 0. The last day is the tail.
    fn find_object(&self, day: u64) -> PathBuf {
        let prefix = format!("{:012}-{:012}-", day * BLOCKS_PER_DAY + 1, (day + 1) * BLOCKS_PER_DAY);
        self.list_files("/archive/logs/")
            .into_keys()
            .find(|path| path.to_str().unwrap().contains(&prefix))
            .unwrap()
    }
}

fn flip_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn second_backup_adds_what_is_new_or_lost_and_a_resumed_audit_reads_only_that() {
    let days = Days::generate();
    let audit = |options: &str| days.run_json(&format!("audit {options} {ARCHIVE}"));
    let first_report = audit("--replay --resume audit.json --jobs 3");
    assert_eq!(
        (&first_report["from_height"], &first_report["height"]),
        (&json!(0), &json!(LAST_HEIGHT - BLOCKS_PER_DAY))
    );

    let earlier_objects = days.list_files("/blocks/");
    assert_eq!(days.write_backup().unwrap().final_height, LAST_HEIGHT);
    let objects = days.list_files("/blocks/");
    assert!(earlier_objects.iter().all(|(path, inode)| objects[path] == *inode));
    assert_eq!(
        (objects.len(), days.list_files("/tails/").len(), days.list_files("/backups/").len()),
        (4, 1, 1)
    );

    fs::remove_file(days.find_object(1)).unwrap();
    let report = audit("--replay --resume audit.json");
    assert_eq!((&report["from_height"], &report["height"]), (&first_report["height"], &json!(LAST_HEIGHT)));
    assert_eq!(report["currency_totals"], first_report["currency_totals"]);
    assert_eq!(audit("--replay")["failed_height"], BLOCKS_PER_DAY + 1);
    days.write_backup().unwrap();
    assert_eq!(audit("--replay")["valid"], true);
}

#[test]
fn past_day_needs_only_its_snapshot_and_its_blocks() {
    let days = Days::generate();
    let exports = [
        "statement --from 2027-01-04T00:00:00Z --to 2027-01-05T00:00:00Z",
        "transfers --from 2027-01-04T00:00:00Z --to 2027-01-05T00:00:00Z",
        "statement --lines --account 7 --from 2027-01-04T00:00:00Z --to 2027-01-05T00:00:00Z",
        "balances --height 24",
    ];
    fs::remove_file(days.find_object(0)).unwrap();
    for arguments in exports {
        assert_eq!(
            days.export_table(arguments, ARCHIVE),
            days.export_table(arguments, DATA_DIRECTORY),
            "{arguments}"
        );
    }
    assert_eq!(
        days.run_json(&format!("cutoff 2027-01-05T00:00:00Z {ARCHIVE}"))["height"],
        3 * BLOCKS_PER_DAY
    );
}

#[test]
fn lookup_and_history_agree_with_an_export_and_never_take_a_gap_for_absence() {
    let days = Days::generate();
    let table = days.export_table("transfers --account 7 --to height:40", DATA_DIRECTORY);
    let rows = Vec::from_iter(table.lines().skip(1).map(|line| Vec::from_iter(line.split(','))));
    let id_column = table.split(',').position(|name| name == "id").unwrap();
    let id: TransferId = rows[0][id_column].parse().unwrap();
    let absent_id = TransferId::new(id.get_time_ms(), 1);
    for source in [ARCHIVE, DATA_DIRECTORY] {
        let result = days.run_json(&format!("lookup {id} {source}"));
        assert_eq!(result["position"].to_string(), rows[0][0]);
        fs::write(days.workspace.get_path("receipt.json"), result.to_string()).unwrap();
        assert_eq!(days.run_json("verify receipt receipt.json --genesis data/genesis.json")["valid"], true);
        let output = days.workspace.run_command(&format!("lookup {absent_id} {source}"));
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8(output.stdout).unwrap().contains("status: expired"));

        let (mut positions, mut next) = (Vec::new(), json!(0));
        while !next.is_null() {
            let page = days.run_json(&format!(
                "history 7 --to-time 2027-01-06T00:00:00Z --limit 60 --from {next} {source}"
            ));
            positions.extend(
                page["entries"].as_array().unwrap().iter().map(|entry| entry["position"].to_string()),
            );
            next = page["next"].clone();
        }
        assert!(positions.len() > 60 && positions.iter().eq(rows.iter().map(|row| row[0])), "{source}");
    }
    let later_id = TransferId::new(id.get_time_ms() + 4 * 86_400_000, 1);
    days.workspace.expect_error(&format!("lookup {later_id} {ARCHIVE}"), "ask the cluster");
    fs::remove_file(days.find_object(0)).unwrap();
    for command in [format!("lookup {id}"), format!("lookup {absent_id}"), "history 7".into()] {
        days.workspace.expect_error(&format!("{command} {ARCHIVE}"), "the block is missing");
    }
}

#[test]
fn restore_names_any_lost_object_and_with_gaps_ends_where_a_state_does() {
    let days = Days::generate();
    let tail_height = 3 * BLOCKS_PER_DAY + 1;
    for (day, is_deleted) in [0, 1, 3].into_iter().flat_map(|day| [(day, true), (day, false)]) {
        let (path, name) = (days.find_object(day), format!("restored-{day}-{is_deleted}"));
        let (bytes, heights) =
            (fs::read(&path).unwrap(), day * BLOCKS_PER_DAY + 1..=(day + 1) * BLOCKS_PER_DAY);
        if is_deleted {
            fs::remove_file(&path).unwrap()
        } else {
            flip_bit(&path)
        }
        let error = days.restore(&name, Completeness::Whole, None).unwrap_err().to_string();
        assert!(error.contains(&format!("heights {} to {}", heights.start(), heights.end())), "{error}");
        assert_eq!(days.list_files(&name), BTreeMap::new());
        assert_eq!(days.run_json(&format!("audit {ARCHIVE}"))["valid"], false);

        let summary = days.restore(&name, Completeness::Executable, None).unwrap();
        let final_height = if heights.contains(&tail_height) { tail_height - 1 } else { 4 * BLOCKS_PER_DAY };
        assert_eq!(
            (summary.missing_ranges, summary.final_height, summary.has_state),
            (vec![heights], final_height, true)
        );
        fs::write(path, bytes).unwrap();
    }
    let summary = days.restore("earlier", Completeness::UpTo(25), None).unwrap();
    assert_eq!((summary.final_height, summary.snapshot_height, summary.has_state), (20, Some(20), true));
    let summary = days.restore("retained", Completeness::Whole, Some(Duration::from_hours(30))).unwrap();
    assert_eq!((summary.first_height, summary.has_state), (2 * BLOCKS_PER_DAY, true));
}

#[test]
fn interrupted_restore_keeps_its_segments_unless_they_are_of_another_log() {
    let (days, other_days) = (Days::generate(), Days::generate());
    let path = days.workspace.get_path("restored");
    let interrupt_restore =
        |path: &Path| fs::rename(path.join("manifest"), path.join("manifest.incomplete")).unwrap();
    days.restore("restored", Completeness::Whole, None).unwrap();
    interrupt_restore(&path);
    let segments = days.list_files(".segment");
    days.write_backup().unwrap();
    assert_eq!(days.restore("restored", Completeness::Whole, None).unwrap().final_height, LAST_HEIGHT);
    assert!(segments.iter().all(|(path, inode)| path.metadata().unwrap().ino() == *inode));
    let audit = |days: &Days, source| {
        days.run_json(&format!("audit --replay --archive {source} --genesis data/genesis.json"))
    };
    assert_eq!(audit(&days, "restored")["chain_head"], audit(&days, "data")["chain_head"]);

    interrupt_restore(&path);
    fs::rename(path, other_days.workspace.get_path("restored")).unwrap();
    other_days.write_backup().unwrap();
    other_days.restore("restored", Completeness::Whole, None).unwrap();
    assert_eq!(audit(&other_days, "restored")["chain_head"], audit(&other_days, "data")["chain_head"]);
    other_days.workspace.expect_error(
        &format!("archive import --input {} {ARCHIVE}", days.workspace.get_path("data").display()),
        "is not of the verified log",
    );
}

#[test]
fn expiry_leaves_an_archive_that_restores_and_replays_and_that_no_backup_refills() {
    let days = Days::generate();
    let expire = |options: &str| days.run_json(&format!("archive expire {options} {ARCHIVE}"));
    assert_eq!(expire("--before 2027-01-03T00:00:00Z --delete")["expired_height"], Value::Null);
    // The keys of the last day still need their blocks.
    assert_eq!(expire("--before 2030-01-01T00:00:00Z")["snapshot_height"], 3 * BLOCKS_PER_DAY);
    let files = days.list_files("/archive/");
    // The last block of January 3 precedes the id window of the snapshot of January 4.
    let plan = json!({"expired_height": BLOCKS_PER_DAY, "snapshot_height": 3 * BLOCKS_PER_DAY, "deleted_object_count": 0});
    assert_eq!(expire("--before 2027-01-05T00:00:00Z"), plan);
    assert_eq!(days.list_files("/archive/"), files);

    assert_eq!(expire("--before 2027-01-05T00:00:00Z --delete")["deleted_object_count"], 1 + 2 + 2);
    let marker = days.list_files("/expired/").into_keys().next().unwrap();
    fs::write(marker.with_extension("running"), "").unwrap();
    assert!(days.write_backup().unwrap_err().to_string().contains("repeat `attestlog archive expire`"));
    assert_eq!(expire("--before 2027-01-05T00:00:00Z --delete")["deleted_object_count"], 0);
    let summary = days.write_backup().unwrap();
    assert_eq!((summary.first_height, days.list_files("/chunks/").len()), (BLOCKS_PER_DAY + 1, 3));

    assert_eq!(days.restore("restored", Completeness::Whole, None).unwrap(), summary);
    let restored =
        open_archive(&days.workspace.get_path("restored"), days.epochs.get_genesis().clone()).unwrap();
    assert_eq!(restored.find_loadable_height().unwrap(), LAST_HEIGHT);
    assert_eq!(days.run_json(&format!("audit {ARCHIVE}"))["status"], "incomplete");
    assert_eq!(days.run_json(&format!("audit --replay --from height:30 {ARCHIVE}"))["valid"], true);
}

/// Runs its action before the first segment is opened.
struct InterruptedFileSystem(Mutex<Option<Box<dyn FnOnce() + Send>>>);

impl FileSystem for InterruptedFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        // The lock keeps the other readers waiting.
        if let Some(action) = self.0.lock().take_if(|_| path.extension() == Some("segment".as_ref())) {
            action();
        }
        RealFileSystem.open_file(path, mode)
    }
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        RealFileSystem.create_directory(path)
    }
    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        RealFileSystem.list_files(path)
    }
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        RealFileSystem.rename_file(from, to)
    }
    fn remove_file(&self, path: &Path) -> io::Result<()> {
        RealFileSystem.remove_file(path)
    }
    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        RealFileSystem.sync_directory(path)
    }
    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>> {
        RealFileSystem.lock_directory(path)
    }
}

#[test]
fn backup_of_a_node_that_prunes_meanwhile_is_whole_and_hides_no_lost_object() {
    let days = Days::generate();
    let (path, genesis) = (days.workspace.get_path("data"), days.epochs.get_genesis().clone());
    let retention = Some(RetentionConfig { max_age: Duration::from_hours(1), has_archives: false });
    let config = StorageConfig { retention, ..StorageConfig::default() };
    let store = open_store(Arc::new(RealFileSystem), &path, genesis.clone(), config).unwrap();
    let prune_log = move || (0..100).for_each(|_| _ = store.maintenance.run_step().unwrap());
    let file_system = Arc::new(InterruptedFileSystem(Mutex::new(Some(Box::new(prune_log)))));
    let location = days.workspace.get_path("new");
    fs::create_dir(&location).unwrap();
    let store = Store::connect(&Location::Directory(location), []).unwrap();
    let archive = Archive::open_or_create(store, genesis.get_cluster_id()).unwrap();
    let limits = ObjectLimits::default();
    let summary =
        write_backup(&archive, (file_system, &path), &days.epochs, Completeness::Whole, limits, &|_, _| {});
    let BackupSummary { first_height, final_height, missing_ranges, has_state, .. } = summary.unwrap();
    assert!(first_height > 1 && final_height == LAST_HEIGHT && missing_ranges.is_empty() && has_state);

    assert_eq!(days.write_backup().unwrap().first_height, 1);
    fs::remove_file(days.find_object(0)).unwrap();
    assert!(days.write_backup().unwrap_err().to_string().contains("lacks heights 1 to 10"));
}
