//! Skip links lead from a boundary to any block of its epoch, and survive a state sync.

use attestlog_ledger::{ExecutionPath, StateBuilder};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::epoch::{Ancestry, EpochChain};
use attestlog_types::testing::TestCluster;
use attestlog_types::{BlockContents, Hash, HeaderOptions};

use crate::fixture::{Fixture, copy_ledger};

#[test]
fn every_block_has_a_short_link_to_its_boundary() {
    let mut fixture = Fixture::new(1);
    let mut headers = vec![*fixture.genesis.get_header()];
    for _ in 0..3000 {
        headers.push(*fixture.build_block(&[]).get_header());
        fixture.finalize_and_release();
    }
    assert_eq!(fixture.ledger.get_tip().state_root, fixture.genesis.state_root);
    let (keys, mut chain) =
        (TestKeys::new(&TestCluster::new(&[1], 1, 0)), EpochChain::new(fixture.genesis.clone()));
    let config = chain.get_latest().get_config().create_successor();
    chain.append_proof(keys.prove_boundary(&chain, &fixture.ledger.get_tip(), config)).unwrap();
    for header in headers.iter().step_by(7) {
        let mut link = chain.link_to_boundary(header.height, |height| Ok(headers[height as usize])).unwrap();
        assert_eq!((link.header, chain.verify_anchored_finality(&link)), (*header, Ok(())));
        assert!(
            link.descendants.len() <= 2 * 15 + 4 * 8,
            "{} headers from height {}",
            link.descendants.len(),
            header.height
        );
        link.header.entries_root = Hash([1; 32]);
        assert!(chain.verify_anchored_finality(&link).is_err());
    }
}

#[test]
fn copied_ledger_checks_skip_links_and_refuses_a_false_ancestry() {
    let mut fixture = Fixture::new(1);
    for height in 0..70 {
        let (parent, mut copy) = (fixture.ledger.get_tip(), copy_ledger(&fixture.ledger, height));
        let block = fixture.build_block(&[]);
        let header = block.get_header();
        assert_eq!(header.skip_hash.is_some(), matches!(header.height % 16, 0 | 15));
        let options =
            HeaderOptions { skip_hash: header.skip_hash.xor(Some(Hash::ZERO)), ..header.get_options() };
        let altered = BlockContents::new(Default::default(), Vec::new()).into_block_with_options(
            &parent,
            header.timestamp_us,
            header.delta_hash,
            header.state_root,
            options,
        );
        assert!(
            copy.execute_block(&altered, ExecutionPath::Tuned).unwrap_err().to_string().contains("skip_hash")
        );
        assert_eq!(copy.execute_block(&block, ExecutionPath::Tuned), Ok(()));
    }
    let (header, mut manifest) = (fixture.ledger.get_tip(), fixture.ledger.read_manifest(70).unwrap());
    assert!(manifest.matches_header(&header));
    for ancestry in [Ancestry::default(), fixture.ledger.read_manifest(69).unwrap().tables.ancestry] {
        manifest.tables.ancestry = ancestry;
        assert!(!manifest.matches_header(&header));
        let mut builder =
            StateBuilder::new(fixture.genesis.clone(), Default::default(), manifest.clone()).unwrap();
        builder.add_chunk(&fixture.ledger.read_chunk(70, 0).unwrap()).unwrap();
        assert!(builder.finish(header).is_err_and(|error| error.to_string().contains("ancestry")));
    }
}
