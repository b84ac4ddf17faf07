//! Fetches from one untrusted peer what the verifier needs for that peer's replies: the proofs of later epochs and of
//! recoveries, links to boundaries, and signed rounds.

use attestlog_types::epoch::EpochChain;
use attestlog_types::freshness_proof::FreshnessProof;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use attestlog_types::{FinalityProof, Header, VerifyError};
use futures_util::future::BoxFuture;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::time::Instant;

use crate::NodeError;
use crate::clock::read_random_bytes;
use crate::verifier::{ProofVerifier, check_match, make_mismatch_error};

/// Each proof of a retired epoch needs a further request.
const MAX_CONCURRENT_LINKS: usize = 32;

/// A node's client port or a server's URL. No request has a timeout.
pub(crate) trait Peer: Sync {
    fn get_verifier(&self) -> &ProofVerifier;

    /// Returns the unverified reply.
    fn send_request(
        &self,
        min_height: u64,
        query: Query,
    ) -> impl Future<Output = Result<QueryReply, NodeError>> + Send;

    /// Returns whether a blocking set of the latest committee holds `header` as final.
    fn confirm_header<'a>(&'a self, _header: &'a Header) -> BoxFuture<'a, bool> {
        Box::pin(async { false })
    }
}

/// Returns the unverified reply, after `anchor_finality` for each of its proofs.
pub(crate) async fn send_query(
    peer: &impl Peer,
    min_height: u64,
    query: Query,
) -> Result<QueryReply, NodeError> {
    let mut reply = peer.send_request(min_height, query).await?;
    anchor_proofs(peer, reply.answer.iter_finality_proofs().collect()).await?;
    Ok(reply)
}

pub(crate) async fn anchor_proofs(
    peer: &impl Peer,
    mut proofs: Vec<&mut FinalityProof>,
) -> Result<(), NodeError> {
    let committee = peer.get_verifier().get_committee();
    proofs.retain(|proof| {
        let header = proof.get_certified_header();
        header.epoch != committee.epoch
            || header.is_boundary()
            || proof.certificate.as_ref().is_some_and(|it| it.incarnation != committee.get_incarnation())
    });
    if proofs.is_empty() {
        return Ok(());
    }
    let requests = Vec::from_iter(proofs.into_iter().map(|proof| anchor_finality(peer, proof)));
    // Boxed, since it is rare and would make the future of every read several times as large.
    Box::pin(stream::iter(requests).buffer_unordered(MAX_CONCURRENT_LINKS).try_collect()).await
}

/// Fetches what `ProofVerifier::verify_finality` needs for `proof`: the links to a later epoch or incarnation, or the
/// headers that link an earlier epoch's block to its boundary. Those are added to `proof`.
pub(crate) async fn anchor_finality(peer: &impl Peer, proof: &mut FinalityProof) -> Result<(), NodeError> {
    let verifier = peer.get_verifier();
    let is_unknown = |error: &VerifyError| {
        matches!(error, VerifyError::UnknownEpoch { .. } | VerifyError::UnknownIncarnation(_))
    };
    let mut result = verifier.check_finality(proof, false);
    if result.as_ref().is_err_and(is_unknown) {
        Box::pin(fetch_links(peer)).await?;
        result = verifier.check_finality(proof, false);
    }
    let header = *proof.get_certified_header();
    match result {
        Err(error) if is_unknown(&error) => return Err(NodeError::Unreachable(error.to_string())),
        Ok(()) if verifier.get_epochs().check_certifying_keys(&header).is_ok() => return Ok(()),
        // If this process verified it before its keys retired, only whoever gets the proof next needs the link.
        Ok(()) | Err(VerifyError::RetiredEpoch { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    match peer.send_request(0, Query::BoundaryLink { height: header.height }).await.map(|it| it.answer) {
        Ok(Answer::Finality(link)) if link.header == header && link.get_certified_header().is_boundary() => {
            proof.descendants.extend(link.descendants);
            proof.certificate = link.certificate;
            Ok(verifier.check_finality(proof, false)?)
        }
        Ok(_) => Err(NodeError::InvalidReply(format!(
            "height {} of the retired epoch {} is not in the log",
            header.height, header.epoch
        ))),
        // Headers of format 1 have no skip links, and the peer may not have seen the boundary yet.
        Err(_) if result.is_ok() || peer.confirm_header(&header).await => Ok(verifier.check_finality(proof, true)?),
        Err(error) => Err(QueryError::Unavailable(format!(
            "height {} is of the retired epoch {}, too few current verifiers confirm it, and there is no link to \
             its boundary: {error}",
            header.height, header.epoch
        ))
        .into()),
    }
}

/// Adopts the later epochs that `peer` proves, and follows its recovery if a quorum of that incarnation answers.
pub(crate) async fn fetch_links(peer: &impl Peer) -> Result<(), NodeError> {
    let verifier = peer.get_verifier();
    let known = verifier.get_epochs();
    let mut candidate = known.clone();
    let result = append_pages(peer, &mut candidate).await;
    // A recovery may have dropped known links, and then only the peer's whole chain shows it.
    let has_progress = result.is_ok() && candidate.get_links(0).len() > known.get_links(0).len();
    if has_progress || known.get_links(0).is_empty() {
        result?;
    } else {
        candidate = known.create_candidate();
        append_pages(peer, &mut candidate).await?;
    }
    if candidate.get_incarnation() == verifier.get_incarnation() {
        return Ok(());
    }
    verifier.check_not_left(candidate.get_incarnation())?;
    if verifier.enter_incarnation(&candidate, None).is_err() {
        let (nonce, start_time) = (read_random_bytes(), Instant::now());
        fetch_fresh_head(peer, nonce).await?.0.verify(candidate.get_latest(), &nonce)?;
        verifier.enter_incarnation(&candidate, Some(start_time.elapsed()))?;
    }
    Ok(())
}

async fn append_pages(peer: &impl Peer, chain: &mut EpochChain) -> Result<(), NodeError> {
    loop {
        let from_epoch = chain.get_latest().epoch;
        let Answer::EpochProofs(links) =
            peer.send_request(0, Query::EpochProofs { from_epoch }).await?.answer
        else {
            return Err(make_mismatch_error());
        };
        let result = chain.append_links(links);
        // A cancelled call keeps its progress.
        peer.get_verifier().extend_epochs(chain);
        result?;
        if chain.get_latest().epoch == from_epoch {
            return Ok(());
        }
    }
}

async fn fetch_fresh_head(
    peer: &impl Peer,
    nonce: [u8; 16],
) -> Result<(FreshnessProof, FinalityProof), NodeError> {
    match peer.send_request(0, Query::FreshHead { nonce }).await?.answer {
        Answer::FreshHead { round, head } => Ok((round, *head)),
        _ => Err(make_mismatch_error()),
    }
}

/// Has `peer` run a freshness round whose replies are signed, and raises the head to the height that it returns.
pub(crate) async fn run_signed_round(peer: &impl Peer) -> Result<u64, NodeError> {
    let verifier = peer.get_verifier();
    let nonce = read_random_bytes();
    let (round, mut head) = fetch_fresh_head(peer, nonce).await?;
    let bound = verify_statements(peer, || round.verify(&verifier.get_committee(), &nonce)).await?;
    check_match(bound.is_reached_by(&head.header))?;
    anchor_proofs(peer, vec![&mut head]).await?;
    verifier.verify_finality(&mut head)?;
    Ok(bound.height)
}

/// Fails if `peer` has another block at the height of the verified head, or a newer one below it.
pub(crate) async fn compare_head(peer: &impl Peer) -> Result<(), NodeError> {
    let Some(head) = peer.get_verifier().get_head() else { return Ok(()) };
    for selector in [BlockSelector::Height(head.header.height), BlockSelector::Latest] {
        match send_query(peer, 0, Query::Finality(selector)).await {
            Ok(reply) => {
                return peer.get_verifier().verify_selected_header(selector, 0, reply.answer).map(drop);
            }
            Err(NodeError::Query(QueryError::NotFound(_))) => {}
            // It lacks that block, or the token cannot read.
            Err(NodeError::Query(
                QueryError::Pruned(_) | QueryError::Unavailable(_) | QueryError::Forbidden,
            )) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Lets the verifier count a round that `peer` runs, for a caller without a reader.
pub(crate) async fn confirm_committee(peer: &impl Peer) -> Result<(), NodeError> {
    loop {
        let start = peer.get_verifier().start_round(Instant::now());
        if peer.get_verifier().finish_round(&start, run_signed_round(peer).await?)? {
            return Ok(());
        }
    }
}

/// Runs `verify`, which checks signatures that `peer` has sent against the latest committee. They do not name their
/// incarnation, so a failure may mean that there is a later committee.
pub(crate) async fn verify_statements<T, E: Into<NodeError>>(
    peer: &impl Peer,
    verify: impl Fn() -> Result<T, E>,
) -> Result<T, NodeError> {
    if let Ok(value) = verify() {
        return Ok(value);
    }
    Box::pin(fetch_links(peer)).await?;
    verify().map_err(Into::into)
}
