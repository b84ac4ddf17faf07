//! Each signing rule refuses what it should, and nothing more.

use attestlog_consensus::rules::{
    BlockId, Chain, OwnSignature, Rank, Refusal, SigningRules, ViewBlock, VoteRecord,
};

/// A block is named by its path from genesis, which is "". The executor fails on the letter 'x'.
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
}

fn create_target(view: u64, path: Path) -> ViewBlock<Path> {
    ViewBlock { view, block: BlockId { height: path.len() as u64, hash: path } }
}

/// Returns a verifier that may vote in view 2, whose base is "a".
fn create_rules() -> SigningRules<Path> {
    let mut rules = SigningRules::new("", VoteRecord::default());
    rules.complete_handshake();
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
    rules.complete_handshake();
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
    rules.complete_handshake();
    assert!(!rules.is_unrecorded(forgotten_signature));

    assert_eq!(rules.record_commit(create_target(3, "aa"), &CHAIN), Err(Refusal::Fenced));
    rules.observe_handover(3, create_target(3, "aa"));
    assert_eq!(rules.record_timeout(), Err(Refusal::Amnesiac));
    assert_eq!(rules.record_commit(create_target(4, "aaa"), &CHAIN), Ok(()));
    assert_eq!(rules.record_timeout(), Ok(Rank { view: 4, height: 3 }));
}
