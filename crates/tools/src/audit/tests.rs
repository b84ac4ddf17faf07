use attestlog_types::epoch::EpochChain;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::testing::TestCluster;
use attestlog_types::{Block, BlockBody, BlockContents, Certificate, Phase, ResultCode, Vote};

use super::*;
use crate::test_log::{TestLog, create_cluster};

const BLOCK_COUNT: u64 = 12;
const CHAIN_ONLY: AuditOptions =
    AuditOptions { replay: false, every_root: false, chain_head: None, resume: None, from: None, jobs: None };
const REPLAY: AuditOptions =
    AuditOptions { replay: true, every_root: false, chain_head: None, resume: None, from: None, jobs: None };
const EVERY_ROOT: AuditOptions =
    AuditOptions { replay: true, every_root: true, chain_head: None, resume: None, from: None, jobs: None };

/// Returns the height that the audit names, or `None` if it passes.
fn find_failed_height(cluster: &TestCluster, log: &TestLog, options: AuditOptions) -> Option<u64> {
    find_failed_height_of_source(&log.clone().into_source(cluster), options)
}

fn find_failed_height_of_source(source: &Source, options: AuditOptions) -> Option<u64> {
    let error = audit_log(source, &options).err()?;
    Some(error.downcast_ref::<InvalidLog>().unwrap_or_else(|| panic!("no height in: {error:#}")).height)
}

/// The parts of a block that a dishonest quorum could falsify.
struct BlockParts {
    body: Vec<u8>,
    results: Vec<ResultCode>,
    state_root: Hash,
}

/// Passes each block through `change`, then links and certifies the whole chain again.
fn forge_log(cluster: &TestCluster, change: impl Fn(u64, &mut BlockParts)) -> TestLog {
    let (mut forged, mut parent) = (TestLog::default(), *cluster.genesis.get_header());
    for bytes in TestLog::generate(cluster, BLOCK_COUNT).blocks {
        let block = Block::decode(bytes).unwrap();
        let Header { height, timestamp_us, delta_hash, state_root, .. } = *block.get_header();
        let (body, results) = (block.get_body().as_bytes().to_vec(), block.get_results().to_vec());
        let mut parts = BlockParts { body, results, state_root };
        change(height, &mut parts);
        let body = BlockBody::decode(parts.body.into(), parts.results.len()).unwrap();
        let block = BlockContents::with_effects(body, parts.results, block.get_effects().to_vec())
            .into_block_with_options(
                &parent,
                timestamp_us,
                delta_hash,
                parts.state_root,
                block.get_header().get_options(),
            );
        forged.append_block(cluster, &block);
        parent = *block.get_header();
    }
    forged
}

#[test]
fn honest_log_passes_in_every_mode() {
    let cluster = create_cluster();
    let source = TestLog::generate(&cluster, BLOCK_COUNT).into_source(&cluster);
    for options in [CHAIN_ONLY, REPLAY, EVERY_ROOT] {
        let report = audit_log(&source, &options).unwrap();
        assert_eq!((report.head.height, report.certificate_count), (BLOCK_COUNT, BLOCK_COUNT));
        let total = report.currency_totals.map(|totals| totals[&Currency::TEST].clone());
        assert_eq!(total.as_deref(), options.replay.then_some("20000000"));
    }
}

#[test]
fn every_changed_byte_of_a_block_names_its_height() {
    let cluster = create_cluster();
    let log = TestLog::generate(&cluster, BLOCK_COUNT);
    // The first and last block of a batch, and the head.
    for height in [1, 5, BLOCK_COUNT] {
        for offset in 0..log.blocks[height as usize - 1].len() {
            let mut log = log.clone();
            let mut bytes = log.blocks[height as usize - 1].to_vec();
            bytes[offset] ^= 1;
            log.blocks[height as usize - 1] = bytes.into();
            assert_eq!(find_failed_height(&cluster, &log, CHAIN_ONLY), Some(height), "offset {offset}");
        }
    }
}

#[test]
fn invalid_certificate_names_its_height() {
    let cluster = create_cluster();
    let mut log = TestLog::generate(&cluster, BLOCK_COUNT);
    let vote = log.certificates[7].vote;
    let mut signatures = log.certificates[7].get_signatures().to_vec();
    signatures[1].1.0[40] ^= 1;
    for certificate in [
        Certificate::new(vote, signatures),
        cluster.sign_certificate(vote, 0..2),
        cluster.sign_certificate(Vote { phase: Phase::Attest, ..vote }, 0..4),
        cluster.sign_certificate(Vote { block_hash: Hash::ZERO, ..vote }, 0..4),
    ] {
        log.certificates[7] = certificate;
        assert_eq!(find_failed_height(&cluster, &log, CHAIN_ONLY), Some(8));
    }
}

#[test]
fn removed_block_and_removed_tail_name_their_heights() {
    let cluster = create_cluster();
    let mut log = TestLog::generate(&cluster, BLOCK_COUNT);
    let source = Source { min_height: BLOCK_COUNT + 3, ..log.clone().into_source(&cluster) };
    assert_eq!(find_failed_height_of_source(&source, CHAIN_ONLY), Some(BLOCK_COUNT + 1));
    log.blocks[5] = log.blocks[6].clone();
    assert_eq!(find_failed_height(&cluster, &log, CHAIN_ONLY), Some(6));
}

#[test]
fn replay_exposes_a_dishonest_quorum() {
    let cluster = create_cluster();
    let changes: [fn(u64, &mut BlockParts); 3] = [
        |height, parts| {
            parts
                .results
                .iter_mut()
                .filter(|_| height == 8)
                .for_each(|result| *result = ResultCode::Committed)
        },
        |height, parts| parts.body.iter_mut().rev().take(1).for_each(|byte| *byte ^= u8::from(height == 8)),
        |height, parts| parts.state_root.0[0] ^= u8::from(height >= 8),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let log = forge_log(&cluster, change);
        assert_eq!(find_failed_height(&cluster, &log, CHAIN_ONLY), None, "change {index}");
        assert_eq!(find_failed_height(&cluster, &log, REPLAY), Some(8), "change {index}");
    }
}

#[test]
fn every_root_exposes_a_single_false_state_root() {
    let cluster = create_cluster();
    let log = forge_log(&cluster, |height, parts| parts.state_root.0[0] ^= u8::from(height == 8));
    assert_eq!(find_failed_height(&cluster, &log, EVERY_ROOT), Some(8));
}

#[test]
fn block_before_the_start_time_of_its_incarnation_is_found() {
    let (cluster, base_height) = (create_cluster(), 5);
    for (offset_us, expected) in [(0, None), (1, Some(base_height + 1))] {
        let (mut log, keys) = (TestLog::generate(&cluster, BLOCK_COUNT), TestKeys::new(&cluster));
        let (mut epochs, start_us) =
            (EpochChain::new(cluster.genesis.clone()), log.get_header(base_height + 1).timestamp_us);
        epochs
            .append_link(keys.prove_recovery(
                &epochs,
                log.get_header(base_height),
                Vec::new(),
                start_us + offset_us,
            ))
            .unwrap();
        for height in base_height + 1..=BLOCK_COUNT {
            log.certificates[height as usize - 1] =
                keys.certify_header(epochs.get_latest(), &log.get_header(height));
        }
        let source = log.into_recovered_source(epochs);
        assert_eq!(find_failed_height_of_source(&source, REPLAY), expected);
    }
}

fn truncate_log(log: &TestLog, height: usize) -> TestLog {
    TestLog { blocks: log.blocks[..height].into(), ..log.clone() }
}

#[test]
fn parallel_replay_reports_what_a_single_one_does() {
    let cluster = create_cluster();
    let log = TestLog::generate(&cluster, BLOCK_COUNT);
    let audit = |log: TestLog, options| {
        let report = audit_log(&log.into_source(&cluster), &options).unwrap();
        (report.from_height, report.certificate_count, report.envelope_count, report.currency_totals)
    };
    // The snapshot of height 5 has a signer that the genesis lacks, and that signs the next blocks.
    let archived = TestLog { snapshot_heights: vec![2, 5, 9, BLOCK_COUNT], ..log.clone() };
    for job_count in [1, 4] {
        let options = AuditOptions { jobs: NonZero::new(job_count), ..REPLAY };
        assert_eq!(audit(archived.clone(), options), audit(log.clone(), REPLAY));
    }
    let options = AuditOptions { from: Some(Cutoff::Height(7)), ..REPLAY };
    assert_eq!(audit(archived, options).0, 5);
}

#[test]
fn failed_audit_records_only_the_periods_before_the_first_wrong_block() {
    let (cluster, directory) = (create_cluster(), tempfile::tempdir().unwrap());
    let log = TestLog { snapshot_heights: vec![2, 5, 9], ..TestLog::generate(&cluster, BLOCK_COUNT) };
    let options =
        AuditOptions { resume: Some(directory.path().join("audit.json")), jobs: NonZero::new(4), ..REPLAY };
    let mut damaged = log.clone();
    (damaged.blocks[7], damaged.blocks[10]) = (log.blocks[0].clone(), log.blocks[0].clone());
    assert_eq!(find_failed_height(&cluster, &damaged, options.clone()), Some(8));
    assert_eq!(audit_log(&log.into_source(&cluster), &options).unwrap().from_height, 5);
}

#[test]
fn resumed_audit_continues_each_depth_from_its_own_height() {
    let (cluster, directory) = (create_cluster(), tempfile::tempdir().unwrap());
    let (log, path) = (TestLog::generate(&cluster, BLOCK_COUNT), directory.path().join("audit.json"));
    let resume = |height, options| {
        let options = AuditOptions { resume: Some(path.clone()), ..options };
        audit_log(&truncate_log(&log, height).into_source(&cluster), &options)
            .map(|report| report.from_height)
    };
    assert_eq!(resume(3, CHAIN_ONLY).unwrap(), 0);
    assert_eq!(resume(5, REPLAY).unwrap(), 0);
    assert_eq!(resume(6, CHAIN_ONLY).unwrap(), 5);
    assert_eq!(resume(8, REPLAY).unwrap(), 5);
    assert_eq!(resume(8, REPLAY).unwrap(), 8);
    assert_eq!(resume(7, CHAIN_ONLY).unwrap_err().downcast::<InvalidLog>().unwrap().height, 8);
    assert_eq!(resume(9, EVERY_ROOT).unwrap(), 0);

    let state_path = path.with_added_extension("state");
    let mut state = std::fs::read(&state_path).unwrap();
    *state.last_mut().unwrap() ^= 1;
    std::fs::write(&state_path, state).unwrap();
    assert!(resume(10, REPLAY).unwrap_err().to_string().contains("audit.json.state"));
    std::fs::remove_file(state_path).unwrap();
    assert_eq!(resume(10, REPLAY).unwrap(), 0);
}

#[test]
fn resumed_audit_exposes_a_replaced_log_and_a_later_forgery() {
    let cluster = create_cluster();
    let log = TestLog::generate(&cluster, BLOCK_COUNT);
    let forged = forge_log(&cluster, |height, parts| {
        if height == 8 {
            parts.results.fill(ResultCode::Committed);
        }
    });
    for (audited_height, options, expected) in [(9, CHAIN_ONLY, 9), (6, REPLAY, 8)] {
        let directory = tempfile::tempdir().unwrap();
        let options = AuditOptions { resume: Some(directory.path().join("audit.json")), ..options };
        assert_eq!(find_failed_height(&cluster, &truncate_log(&log, audited_height), options.clone()), None);
        assert_eq!(find_failed_height(&cluster, &forged, options), Some(expected));
    }
}
