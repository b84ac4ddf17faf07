//! Epoch proofs and recovery proofs: one object each, named by its hash. The reader derives their order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::epoch::{ChainLink, EpochChain};
use attestlog_types::{Domain, IncarnationId, VerifyError};

use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::name::LOGS_PREFIX;
use crate::store::map_concurrently;

const LINKS_PREFIX: &str = "links";
const LINK_DOMAIN: Domain = Domain::new("attestlog/archive/link");
/// Far above a proof with 2,048 verifiers.
const MAX_LINK_BYTES: u64 = 16 << 20;

fn format_link_path(bytes: &[u8]) -> String {
    format!("{LINKS_PREFIX}/{}", LINK_DOMAIN.hash_bytes(bytes))
}

impl Archive {
    /// Writes those links of `epochs` that are missing or damaged.
    pub(crate) fn write_links(&self, epochs: &EpochChain) -> Result<()> {
        let results = map_concurrently(&epochs.get_links(0), |link| {
            let bytes = borsh::to_vec(link).expect("a vector accepts every write");
            let path = format_link_path(&bytes);
            match self.read_link(&path)? {
                Some(_) => Ok(()),
                None => self.store.write_object(&path, vec![bytes.into()]),
            }
        });
        results.into_iter().collect()
    }

    /// Checks that a reader with only the genesis finds every link of `epochs`. Without them no block can be verified, so a
    /// node needs this before it prunes.
    pub fn read_back_links(&self, epochs: &EpochChain) -> Result<()> {
        let (latest, incarnation) = (epochs.get_latest(), epochs.get_incarnation());
        let chains = self.build_chains(EpochChain::new(epochs.get_genesis().clone()), self.read_links()?)?;
        let committee = chains.get(&incarnation).and_then(|chain| chain.get_committee(latest.epoch));
        if committee.is_some_and(|committee| committee.get_base_header() == latest.get_base_header()) {
            return Ok(());
        }
        Err(ArchiveError::MissingLinks { url: self.format_url(), epoch: latest.epoch, incarnation })
    }

    /// Extends `known_epochs` with the archive's links. This is for tools without a connection: a recovery proof does not
    /// show that its incarnation runs, so a node never takes one from here.
    pub fn read_epochs(&self, known_epochs: &EpochChain) -> Result<EpochChain> {
        let links = [known_epochs.get_links(0), self.read_links()?].concat();
        let chains = self.build_chains(known_epochs.create_candidate(), links)?;
        // Otherwise the loss of a recovery proof would make the replaced log pass for the current one.
        let listing = self.store.list_names(LOGS_PREFIX)?;
        let mut stored_incarnations = listing.prefixes.iter().filter_map(|name| name.parse().ok());
        if let Some(incarnation) = stored_incarnations.find(|incarnation| !chains.contains_key(incarnation)) {
            return Err(ArchiveError::UnprovenIncarnation { url: self.format_url(), incarnation });
        }
        let eligible =
            Vec::from_iter(chains.values().filter(|chain| chain.check_checkpoint_reached().is_ok()));
        let ancestors = BTreeSet::from_iter(
            eligible.iter().flat_map(|chain| chain.get_lineage().iter_incarnations().skip(1)),
        );
        let mut latest = Vec::from_iter(
            eligible.into_iter().filter(|chain| !ancestors.contains(&chain.get_incarnation())),
        );
        // A second recovery from the same backup starts a sibling. Its start time alone is no proof that it runs.
        latest.sort_by_key(|chain| Reverse(chain.get_lineage().find_last_proposal().map(|it| it.start_us)));
        let is_known = |chain: &&EpochChain| {
            chain.get_lineage().find_later_proofs(known_epochs.get_incarnation()).is_ok()
        };
        if latest.first().is_some_and(is_known) && !latest[1..].iter().any(is_known) {
            latest.truncate(1);
        }
        if latest.len() > 1 {
            let incarnations = latest.iter().map(|chain| chain.get_incarnation()).collect();
            return Err(ArchiveError::AmbiguousIncarnation { url: self.format_url(), incarnations });
        }
        let mut epochs = known_epochs.clone();
        (latest.first().map_or(Ok(()), |chain| epochs.merge_links(chain.get_links(0))))
            .and_then(|()| epochs.check_checkpoint_reached())
            .map_err(|error| self.create_link_error(error))?;
        Ok(epochs)
    }

    /// Returns the longest valid chain of each incarnation that `links` lead to from `root`.
    fn build_chains(
        &self,
        root: EpochChain,
        links: Vec<ChainLink>,
    ) -> Result<BTreeMap<IncarnationId, EpochChain>> {
        let (mut boundaries, mut recoveries) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for link in links {
            match link {
                ChainLink::Epoch(proof) => boundaries.entry(proof.boundary.epoch).or_default().push(proof),
                ChainLink::Recovery(proof) => recoveries
                    .entry((proof.proposal.parent, proof.proposal.get_epoch()))
                    .or_default()
                    .push(proof),
            }
        }
        let (mut pending, mut chains) = (BTreeMap::from([(root.get_incarnation(), root)]), BTreeMap::new());
        while let Some((incarnation, mut chain)) = pending.pop_first() {
            loop {
                let epoch = chain.get_latest().epoch;
                for proof in recoveries.get(&(incarnation, epoch)).into_iter().flatten() {
                    let mut recovered = chain.clone();
                    if recovered.append_link(proof.clone()) == Ok(true) {
                        pending.insert(recovered.get_incarnation(), recovered);
                    }
                }
                // The proofs of other incarnations fail, like invalid ones.
                for proof in boundaries.get(&epoch).into_iter().flatten() {
                    if let Err(error @ VerifyError::ConflictingBoundaries { .. }) =
                        chain.append_proof(proof.clone())
                    {
                        return Err(self.create_link_error(error));
                    }
                }
                if chain.get_latest().epoch == epoch {
                    break;
                }
            }
            chains.insert(incarnation, chain);
        }
        Ok(chains)
    }

    fn read_links(&self) -> Result<Vec<ChainLink>> {
        let names = self.store.list_names(LINKS_PREFIX)?.objects;
        let links = map_concurrently(&names, |name| self.read_link(&format!("{LINKS_PREFIX}/{name}")));
        links.into_iter().filter_map(Result::transpose).collect()
    }

    /// Returns `None` if the object is missing or damaged, since another writer's may prove the same.
    fn read_link(&self, path: &str) -> Result<Option<ChainLink>> {
        match self.store.read_object(path, MAX_LINK_BYTES) {
            Ok(bytes) if format_link_path(&bytes) == path => Ok(borsh::from_slice(&bytes).ok()),
            Ok(_) | Err(ArchiveError::MissingObject { .. } | ArchiveError::Damaged { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn create_link_error(&self, error: VerifyError) -> ArchiveError {
        ArchiveError::InvalidProof { url: self.store.format_url(LINKS_PREFIX), error }
    }
}
