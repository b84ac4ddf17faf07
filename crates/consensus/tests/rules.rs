//! Each signing rule refuses what it should, and nothing more.

use attestlog_consensus::rules::{
    BlockEpoch, BlockId, Chain, OwnSignature, Rank, Refusal, SigningRules, ViewBlock, VoteRecord,
};
use attestlog_types::VIEWS_PER_EPOCH;

/// The first view of epoch 1.
const NEXT_VIEW: u64 = VIEWS_PER_EPOCH + 1;

/// A block is named by its path from genesis, which is "". The executor fails on the letter 'x', and
/// a '|' is a boundary.
type Path = &'static str;

struct PathChain {
    final_path: Path,
}

const CHAIN: PathChain = PathChain { final_path: "" };

impl Chain<Path> for PathChain {
    fn get_final_block(&self) -> BlockId<Path> {
        create_target(0, self.final_path).block
    }

    fn is_descendant(&self, block: BlockId<Path>, ancestor: BlockId<Path>) -> bool {
        block.hash.starts_with(ancestor.hash)
    }

    fn is_reproduced(&self, block: BlockId<Path>) -> bool {
        !block.hash.contains('x')
    }

    fn find_epoch(&self, block: BlockId<Path>) -> Option<BlockEpoch> {
        let is_boundary = block.hash.ends_with('|');
        Some(BlockEpoch {
            epoch: block.hash.matches('|').count() as u64 - u64::from(is_boundary),
            is_boundary,
        })
    }
}

fn create_target(view: u64, path: Path) -> ViewBlock<Path> {
    ViewBlock { view, block: BlockId { height: path.len() as u64, hash: path } }
}

/// Returns a verifier that may vote in view 2, whose base is "a".
fn create_rules() -> SigningRules<Path> {
    let mut rules = SigningRules::new("", VoteRecord::default());
    rules.complete_handshake(true);
    rules.observe_handover(1, create_target(1, "a"));
    rules
}

#[test]
fn attestations_stay_on_one_reproduced_chain_above_the_base() {
    let mut rules = create_rules();
    let cases = [
        (3, "aa", Err(Refusal::WrongView)),
        (2, "b", Err(Refusal::OutsideBase)),
        (2, "ax", Err(Refusal::NotReproduced)),
        (2, "aa", Ok(())),
        (2, "aa", Ok(())),
        (2, "ab", Err(Refusal::Conflicting)),
        (2, "abb", Err(Refusal::Conflicting)),
        (2, "aab", Ok(())),
    ];
    for (view, path, expected) in cases {
        assert_eq!(rules.record_attest(create_target(view, path), &CHAIN), expected, "{path} in view {view}");
    }
    rules.observe_handover(2, create_target(1, "a"));
    assert_eq!(
        rules.record_attest(create_target(3, "ab"), &PathChain { final_path: "aa" }),
        Err(Refusal::Conflicting)
    );
    assert_eq!(rules.record_attest(create_target(3, "ab"), &CHAIN), Ok(()));
}

#[test]
fn timeout_names_the_highest_lock_and_ends_voting() {
    let mut rules = create_rules();
    assert_eq!(rules.record_commit(create_target(2, "aab"), &CHAIN), Ok(()));
    assert_eq!(rules.record_commit(create_target(2, "aa"), &CHAIN), Ok(()));
    assert_eq!(rules.record_timeout(), Ok(Rank { view: 2, height: 3 }));
    assert_eq!(rules.record_attest(create_target(2, "aabb"), &CHAIN), Err(Refusal::TimedOut));
    assert_eq!(rules.record_commit(create_target(2, "aabb"), &CHAIN), Err(Refusal::TimedOut));
}

#[test]
fn base_is_not_compared_with_the_own_lock() {
    let mut rules = create_rules();
    rules.observe_lock(create_target(2, "aa"));
    rules.observe_handover(2, create_target(1, "a"));
    assert_eq!(rules.record_attest(create_target(3, "ab"), &CHAIN), Ok(()));
}

#[test]
fn restarted_verifier_may_only_time_out_up_to_the_fence() {
    let mut rules = SigningRules::new("", create_rules().get_record().clone());
    rules.observe_lock(create_target(5, "a"));
    assert_eq!(rules.record_timeout(), Err(Refusal::Fenced));
    rules.complete_handshake(true);
    assert_eq!(rules.record_attest(create_target(5, "aa"), &CHAIN), Err(Refusal::Fenced));
    assert_eq!(rules.record_commit(create_target(5, "a"), &CHAIN), Err(Refusal::Fenced));
    assert_eq!(rules.record_timeout(), Ok(Rank { view: 5, height: 1 }));
    rules.observe_handover(5, create_target(5, "a"));
    assert_eq!(rules.record_attest(create_target(6, "aa"), &CHAIN), Ok(()));
}

#[test]
fn amnesiac_rejoins_with_a_lock_two_views_above_the_handshake() {
    let mut rules = create_rules();
    let forgotten_signature = OwnSignature::Attest(Rank { view: 2, height: 2 });
    assert!(rules.is_unrecorded(forgotten_signature));
    rules.declare_amnesia();
    rules.complete_handshake(true);
    assert!(!rules.is_unrecorded(forgotten_signature));

    assert_eq!(rules.record_commit(create_target(3, "aa"), &CHAIN), Err(Refusal::Fenced));
    rules.observe_handover(3, create_target(3, "aa"));
    rules.end_amnesia(&CHAIN);
    assert_eq!(rules.record_timeout(), Err(Refusal::Amnesiac));
    assert_eq!(rules.record_commit(create_target(4, "aaa"), &CHAIN), Ok(()));
    rules.end_amnesia(&CHAIN);
    assert_eq!(rules.record_timeout(), Ok(Rank { view: 4, height: 3 }));
}

#[test]
fn child_of_a_boundary_is_attested_only_in_the_next_epoch() {
    let mut rules = create_rules();
    assert_eq!(rules.record_attest(create_target(2, "a|"), &CHAIN), Ok(()));
    assert_eq!(rules.record_commit(create_target(2, "a|"), &CHAIN), Ok(()));
    assert_eq!(rules.record_attest(create_target(2, "a|a"), &CHAIN), Err(Refusal::WrongEpoch));
    rules.observe_lock(create_target(NEXT_VIEW, "a|a"));
    rules.observe_handover(NEXT_VIEW, create_target(2, "a|"));
    assert_eq!(rules.get_view(), 2);

    rules.observe_boundary(create_target(7, "a|"));
    assert_eq!(rules.record_attest(create_target(NEXT_VIEW, "a|"), &CHAIN), Err(Refusal::WrongEpoch));
    assert_eq!(rules.record_attest(create_target(NEXT_VIEW, "a|b"), &CHAIN), Ok(()));
    assert_eq!(rules.record_timeout(), Ok(Rank { view: VIEWS_PER_EPOCH, height: 2 }));
}

#[test]
fn amnesiac_that_found_a_locked_boundary_repeats_the_handshake_in_the_next_epoch() {
    let mut rules = create_rules();
    rules.declare_amnesia();
    rules.observe_lock(create_target(2, "a|"));
    rules.complete_handshake(true);
    rules.observe_lock(create_target(9, "a|"));
    rules.end_amnesia(&CHAIN);
    assert_eq!(rules.record_timeout(), Err(Refusal::Amnesiac));

    rules.observe_boundary(create_target(9, "a|"));
    assert_eq!((rules.get_fence(), rules.get_record().is_amnesiac), (None, true));
    rules.complete_handshake(true);
    assert_eq!(rules.get_fence(), Some(NEXT_VIEW + 1));
}

#[test]
fn verifier_that_started_before_the_boundary_was_locked_votes_in_the_first_view() {
    for has_stake in [true, false] {
        let mut rules = create_rules();
        rules.declare_amnesia();
        rules.complete_handshake(has_stake);
        rules.observe_boundary(create_target(2, "a|"));
        assert_eq!(rules.record_attest(create_target(NEXT_VIEW, "a|a"), &CHAIN), Ok(()));
        assert!(!rules.get_record().is_amnesiac);
    }
}
