//! `attestlog verify`: checks one proof offline, with the genesis file and the epoch proofs that the document holds.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use attestlog_api::json::{Hex, LogEntry, StatementDocument};
use attestlog_consensus::Evidence;
use attestlog_types::epoch::{EpochChain, SignedClaim};
use attestlog_types::state::BalanceProof;
use attestlog_types::statement::Statement;
use attestlog_types::stored_proof::{InclusionProof, StoredProof};
use attestlog_types::terms_proof::TermsProof;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{AccountState, Hash, Header, RangeReceipt, VerifyError, get_view_epoch};
use borsh::BorshDeserialize;
use clap::{Args, ValueEnum};
use serde_json::{Value, json};

use crate::backend::{KeyArguments, describe_balance};
use crate::connection::CheckpointArguments;
use crate::output::OutputArguments;
use crate::proof_document::{Fields, MAX_DOCUMENT_BYTES, REPLY_LIST_FIELDS};

#[derive(Clone, Copy, Debug, ValueEnum)]
enum ProofKind {
    /// The outcome of one operation, from `lookup --json` or GET /v1/transfers/{id}, or a reply of
    /// POST /v1/transfers?receipts=true.
    Receipt,
    /// A balance at one height, from `balance --json` or GET /v1/accounts/{id}?proof=true.
    Balance,
    /// An account or a hold that a quorum has signed, from `balance --statement` or GET /v1/accounts/{id}/statement.
    Statement,
    /// Two conflicting signatures of one node, from an equivocation report.
    Evidence,
}

impl ProofKind {
    fn get_proof_field(self) -> &'static str {
        match self {
            Self::Receipt => "receipt",
            Self::Balance => "proof",
            Self::Statement => "statement",
            Self::Evidence => "evidence",
        }
    }

    fn get_renewal_hint(self) -> &'static str {
        match self {
            Self::Receipt => "renew it with `attestlog renew receipt`",
            Self::Balance => "renew it with `attestlog renew balance`",
            Self::Statement => "request a new statement",
            Self::Evidence => "whoever holds the retired keys could have forged it",
        }
    }
}

#[derive(Args, Debug)]
pub struct VerifyArguments {
    kind: ProofKind,
    /// A JSON object that holds the proof, or the proof alone in hexadecimal. "-" is standard input.
    file: PathBuf,
    /// The genesis file to verify against.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    checkpoint: CheckpointArguments,
    #[command(flatten)]
    idempotency: KeyArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_verify(arguments: &VerifyArguments) -> Result<()> {
    let epochs = arguments.checkpoint.load_epochs(&arguments.genesis)?;
    let path = &arguments.file;
    let text = read_input(path).with_context(|| format!("cannot read {}", path.display()))?;
    let facts = match verify_document(epochs, arguments.kind, &text) {
        Err(error) if error.downcast_ref().is_some_and(VerifyError::is_unconfirmed) => {
            // The facts stay out of the report, so that no script reads them as proven.
            arguments.output.print_report(&json!({"status": "unconfirmed", "valid": false}))?;
            bail!("{} is unconfirmed: {error:#}; {}", path.display(), arguments.kind.get_renewal_hint())
        }
        result => result.with_context(|| format!("{} is not valid", path.display()))?,
    };
    if let Some(key_hash) = arguments.idempotency.compute_hash()? {
        ensure!(
            facts.pointer("/results/0").unwrap_or(&facts)["idempotency_key_hash"] == json!(key_hash),
            "{} is not the receipt of the first member of a group with that idempotency key and namespace",
            path.display()
        );
    }
    arguments.output.print_report(&facts)
}

fn read_input(path: &Path) -> Result<String> {
    let input: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let text = io::read_to_string(input.take(MAX_DOCUMENT_BYTES as u64))?;
    ensure!(text.len() < MAX_DOCUMENT_BYTES, "the input exceeds {MAX_DOCUMENT_BYTES} bytes");
    Ok(text)
}

/// Returns what the proof in `text` proves.
fn verify_document(mut epochs: EpochChain, kind: ProofKind, text: &str) -> Result<Value> {
    let text = text.trim_start_matches('\u{feff}').trim();
    if !text.starts_with('{') {
        return verify_proof(&epochs, kind, text, None);
    }
    let mut document = Fields::parse(text)?;
    let known_incarnation = epochs.get_incarnation();
    epochs.merge_links(document.take_epoch_proofs()?).map_err(add_hint)?;
    ensure!(
        epochs.get_lineage().find_later_proofs(known_incarnation).is_ok(),
        "the recovery in epoch_proofs contradicts the known one; pass the current checkpoint to choose between them"
    );
    match kind {
        ProofKind::Receipt if document.has_field("results") => verify_submission(&epochs, document),
        _ => verify_object(&epochs, kind, document),
    }
}

/// Verifies every receipt in the reply to a submission.
fn verify_submission(epochs: &EpochChain, mut reply: Fields) -> Result<Value> {
    let mut facts = json!({});
    for name in REPLY_LIST_FIELDS {
        let Some(items) = reply.take_optional_list(name)? else { continue };
        ensure!(!items.is_empty(), "the field {name} is empty");
        let verify_item = |(index, item)| {
            verify_object(epochs, ProofKind::Receipt, item).with_context(|| format!("{name}[{index}]"))
        };
        facts[name] = items.into_iter().enumerate().map(verify_item).collect::<Result<_>>()?;
    }
    // The reply to a lookup says when it was made, which no proof covers.
    if let Some(height) = reply.take_field("height") {
        ensure!(height.get().parse::<u64>().is_ok(), "the field height is {height}, expected an integer");
        facts["unproven_field"] = "height".into();
    }
    // Only an id without an outcome can be unavailable.
    let unavailable_ids = reply.take_optional_list("unavailable")?;
    ensure!(
        unavailable_ids.is_none_or(|ids| ids.is_empty()),
        "no proof covers the ids in the field unavailable"
    );
    reply.check_against(&Default::default())?;
    check_reply_entries(&mut facts)?;
    facts["valid"] = true.into();
    Ok(facts)
}

/// Keeps each entry once, since a request may repeat an id. Fails unless the log links each of `linked_entries` to
/// a result.
fn check_reply_entries(facts: &mut Value) -> Result<()> {
    let get_link = |entry: &Value| (entry["position"].as_u64().unwrap_or_default(), entry["linked"] == true);
    let list_links = |name: &str| Vec::from_iter(facts[name].as_array().into_iter().flatten().map(get_link));
    let results = HashMap::<_, _>::from_iter(list_links("results"));
    for (position, is_linked) in list_links("linked_entries") {
        let follows_result = results.get(&position.wrapping_sub(1)) == Some(&true);
        ensure!(
            follows_result || is_linked && results.contains_key(&(position + 1)),
            "linked_entries has position {position}, which the log links to none of the results"
        );
    }
    let (mut positions, mut entry_count) = (HashSet::new(), 0);
    for name in REPLY_LIST_FIELDS {
        if let Some(entries) = facts.get_mut(name).and_then(Value::as_array_mut) {
            entry_count += entries.len();
            entries.retain(|entry| positions.insert(get_link(entry).0));
        }
    }
    if entry_count > positions.len() {
        facts["repeated_count"] = (entry_count - positions.len()).into();
    }
    Ok(())
}

fn verify_object(epochs: &EpochChain, kind: ProofKind, mut document: Fields) -> Result<Value> {
    let digits = document.take_string(kind.get_proof_field())?;
    verify_proof(epochs, kind, &digits, Some(document))
}

/// `document` holds the fields beside the proof.
fn verify_proof(
    epochs: &EpochChain,
    kind: ProofKind,
    digits: &str,
    mut document: Option<Fields>,
) -> Result<Value> {
    let field = kind.get_proof_field();
    let bytes = const_hex::decode(digits).with_context(|| format!("the {field} is not hexadecimal"))?;
    let mut facts = match kind {
        ProofKind::Receipt => describe_receipt(&verify_stored(epochs, &bytes, field)?)?,
        ProofKind::Balance => {
            let proof: BalanceProof = verify_stored(epochs, &bytes, field)?;
            let terms_digits = document.as_mut().and_then(|document| document.take_field("terms_proof"));
            verify_balance(&proof, terms_digits.map(|text| serde_json::from_str(text.get())).transpose()?)?
        }
        ProofKind::Statement => {
            let statement: Statement = decode_proof(&bytes, field)?;
            epochs.find_committee(statement.claim.epoch).map_err(add_hint)?;
            statement.verify_in_chain(epochs)?;
            let document =
                StatementDocument::new(&statement).context("it is about neither an account nor a hold")?;
            let mut facts = serde_json::to_value(document)?;
            facts.as_object_mut().map(|fields| fields.shift_remove(field));
            facts
        }
        ProofKind::Evidence => {
            let evidence: Evidence = decode_proof(&bytes, field)?;
            let epoch = get_view_epoch(evidence.get_view());
            epochs.find_committee(epoch).map_err(add_hint)?;
            let offender = evidence.verify_in_lineage(epochs)?;
            let committee = epochs.select_committee(SignedClaim::Epoch(epoch)).map_err(add_hint)?;
            let name = &committee.get_node(offender).name;
            json!({"kind": "equivocation", "offender": offender, "name": name, "view": evidence.get_view()})
        }
    };
    if let Some(unproven_field) =
        document.map(|document| check_claims(kind, document, &facts)).transpose()?.flatten()
    {
        facts["unproven_field"] = unproven_field.into();
    }
    facts["valid"] = true.into();
    Ok(facts)
}

fn verify_stored<T: InclusionProof>(epochs: &EpochChain, bytes: &[u8], field: &str) -> Result<T> {
    let stored = StoredProof::<T>::decode(bytes).with_context(|| format!("the {field} is malformed"))?;
    stored.verify(epochs).map_err(add_hint)?;
    Ok(stored.proof)
}

fn add_hint(error: VerifyError) -> anyhow::Error {
    match error {
        VerifyError::UnknownEpoch { .. } | VerifyError::UnknownIncarnation(_) => {
            anyhow!("{error}; put the cluster's epochs.bin beside the genesis")
        }
        _ => error.into(),
    }
}

fn decode_proof<T: BorshDeserialize>(bytes: &[u8], field: &str) -> Result<T> {
    borsh::from_slice(bytes).with_context(|| format!("the {field} is malformed"))
}

/// Without `terms_proof`, the facts leave out the holds and limits, unless the state has none at all.
fn verify_balance(proof: &BalanceProof, terms_proof: Option<Hex>) -> Result<Value> {
    let mut state = AccountState::from(*proof.check_inclusion()?);
    if let Some(Hex(bytes)) = &terms_proof {
        let terms_proof: TermsProof = decode_proof(bytes, "terms_proof")?;
        let terms = terms_proof.verify_terms(&[proof.account.slot]);
        let terms = terms.filter(|_| terms_proof.roots.compute_hash() == proof.account.tables_hash);
        state.terms = terms.context("the terms_proof does not belong to this account and state")?[0];
    }
    let mut facts = describe_balance(&state, &proof.finality.header);
    if terms_proof.is_none()
        && proof.account.tables_hash != Hash::ZERO
        && let Value::Object(fields) = &mut facts
    {
        fields
            .retain(|name, _| !["held", "available", "min_balance", "max_balance"].contains(&name.as_str()));
    }
    Ok(facts)
}

fn describe_receipt(receipt: &RangeReceipt) -> Result<Value> {
    let [entry] = receipt.entries[..] else {
        bail!("the receipt holds {} entries, expected 1", receipt.entries.len())
    };
    ensure!(
        entry.result.is_outcome(),
        "the entry is {}, which is not the id's outcome",
        entry.result.get_name()
    );
    let Header { height, timestamp_us, .. } = receipt.finality.header;
    let logged = LoggedEntry { position: receipt.get_first_position(), height, timestamp_us, entry };
    Ok(serde_json::to_value(LogEntry::from(logged))?)
}

/// Checks the fields beside the proof. A server's reply also has one integer that says when it was made,
/// which no proof covers; if `document` has it, returns its name.
fn check_claims(kind: ProofKind, mut document: Fields, facts: &Value) -> Result<Option<&'static str>> {
    let fact_fields = facts.as_object().context("the facts are not an object")?;
    let unproven = match kind {
        ProofKind::Receipt => {
            if let Some(entry) = document.take_field("entry") {
                Fields::parse(entry.get())
                    .context("the field entry is invalid")?
                    .check_against(fact_fields)?;
            }
            Some(("read_height", facts["height"].as_u64().unwrap_or_default()))
        }
        ProofKind::Balance | ProofKind::Statement => None,
        ProofKind::Evidence => Some(("time_us", 0)),
    };
    let unproven = unproven.and_then(|(name, minimum)| Some((name, minimum, document.take_field(name)?)));
    document.check_against(fact_fields)?;
    let Some((name, minimum, claim)) = unproven else { return Ok(None) };
    let is_possible = claim.get().parse().is_ok_and(|value: u64| value >= minimum);
    ensure!(is_possible, "the field {name} is {claim}, but the proof needs an integer of at least {minimum}");
    Ok(Some(name))
}

#[cfg(test)]
mod tests {
    use attestlog_types::epoch::testing::TestKeys;
    use attestlog_types::statement::{Claim, Fact};
    use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};
    use attestlog_types::wire::encode_frame;
    use attestlog_types::{Account, AccountKind, FinalityProof, Operation, Phase, TransferId, Vote};

    use super::*;

    fn create_receipt(cluster: &TestCluster) -> RangeReceipt {
        let envelope = cluster.sign_envelope(vec![Operation::new_transfer(TransferId::new(1, 1), 1, 2, 250)]);
        let block =
            build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &[envelope]);
        let (header, certificate) = (*block.get_header(), Some(cluster.certify_header(block.get_header())));
        RangeReceipt::new(&block, 0..1, FinalityProof { header, descendants: Vec::new(), certificate })
    }

    #[test]
    fn document_cannot_replace_the_known_recovery() {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let (keys, receipt) = (TestKeys::new(&cluster), create_receipt(&cluster));
        let initial = EpochChain::new(cluster.genesis.clone());
        let [keeping, replacing] = [receipt.finality.header, *cluster.genesis.get_header()].map(|base| {
            let mut chain = initial.clone();
            chain
                .append_link(keys.prove_recovery(&initial, base, Vec::new(), base.timestamp_us + 100))
                .unwrap();
            chain
        });
        let document = json!({
            "receipt": const_hex::encode(encode_frame(&receipt)),
            "epoch_proofs": const_hex::encode(encode_frame(&keeping.get_links(0))),
        });
        let verify_receipt = |epochs| verify_document(epochs, ProofKind::Receipt, &document.to_string());
        verify_receipt(initial).unwrap();
        assert!(verify_receipt(replacing).unwrap_err().to_string().contains("contradicts the known one"));
    }

    #[test]
    fn receipt_must_match_its_proof_and_the_fields_beside_it() {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let verify_receipt = |receipt: &RangeReceipt, amount: &str| {
            let document =
                json!({"entry": {"amount": amount}, "receipt": const_hex::encode(encode_frame(receipt))});
            verify_document(
                EpochChain::new(cluster.genesis.clone()),
                ProofKind::Receipt,
                &document.to_string(),
            )
        };
        let mut receipt = create_receipt(&cluster);
        assert_eq!(verify_receipt(&receipt, "250").unwrap()["status"], "committed");
        assert!(verify_receipt(&receipt, "251").unwrap_err().to_string().contains("field amount"));
        receipt.entries[0].operation.amount = 251;
        assert!(verify_receipt(&receipt, "251").unwrap_err().to_string().contains("entries_root"));
        let foreign_receipt = create_receipt(&TestCluster::new(&[1, 1, 1, 1], 1, 3));
        assert!(verify_receipt(&foreign_receipt, "250").unwrap_err().to_string().contains("cluster"));
    }

    #[test]
    fn every_visible_field_must_be_proven() {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let digits = const_hex::encode(encode_frame(&create_receipt(&cluster)));
        let verify_fields = |fields: &str| {
            verify_document(
                EpochChain::new(cluster.genesis.clone()),
                ProofKind::Receipt,
                &format!(r#"{{{fields}, "receipt": "{digits}"}}"#),
            )
        };
        let facts =
            verify_fields(r#""status": "committed", "read_height": 9, "entry": {"reason": null}"#).unwrap();
        assert_eq!(facts["unproven_field"], "read_height");
        for (fields, expected) in [
            (r#""amount": "9000", "amount": "250""#, "appears twice"),
            (r#""entry": {"amount": "9000", "amount": "250"}"#, "appears twice"),
            (r#""receipt": "00""#, "appears twice"),
            (r#""Amount": "9000""#, "does not cover"),
            (r#""entry": {"currency": "USD"}"#, "does not cover"),
            (r#""entry": {"entry": {"amount": "9000"}}"#, "does not cover"),
            (r#""entry": [{"amount": "9000"}]"#, "entry is invalid"),
            (r#""amount": "\u0032\u00350""#, "escape sequence"),
            (r#""height": 1.0"#, "field height"),
            (r#""status": "conflict""#, "field status"),
            (r#""read_height": 0"#, "field read_height"),
            (r#""read_height": "paid 9000""#, "field read_height"),
        ] {
            let message = format!("{:#}", verify_fields(fields).unwrap_err());
            assert!(message.contains(expected), "{fields}: {message}");
        }
    }

    #[test]
    fn evidence_names_only_the_node_that_signed_twice() {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let sign_vote = |byte| {
            let vote = Vote { phase: Phase::Attest, view: 3, height: 9, block_hash: Hash([byte; 32]) };
            (vote, vote.sign(&cluster.committee, &cluster.node_keys[2]))
        };
        let verify_evidence = |verifier, votes| {
            let text = const_hex::encode(Evidence::Votes { verifier, votes }.encode());
            verify_document(EpochChain::new(cluster.genesis.clone()), ProofKind::Evidence, &text)
        };
        assert_eq!(verify_evidence(2, [sign_vote(1), sign_vote(2)]).unwrap()["name"], "verifier-2");
        assert!(verify_evidence(1, [sign_vote(1), sign_vote(2)]).is_err());
        assert!(verify_evidence(2, [sign_vote(1), sign_vote(1)]).is_err());
    }

    #[test]
    fn keys_sign_statements_only_within_their_epoch() {
        for replaces_keys in [false, true] {
            check_statement_bounds(replaces_keys);
        }
    }

    fn check_statement_bounds(replaces_keys: bool) {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let (mut keys, mut epochs) = (TestKeys::new(&cluster), EpochChain::new(cluster.genesis.clone()));
        let config = cluster.committee.get_config();
        let next_config = if replaces_keys { keys.replace_keys(config) } else { config.create_successor() };
        let parent = build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 9, &[]);
        let proof = keys.prove_boundary(&epochs, parent.get_header(), next_config);
        let (Header { height, timestamp_us, .. }, boundary_hash) =
            (proof.boundary, proof.boundary.compute_hash());
        epochs.append_proof(proof).unwrap();
        let account = Account::new(1, "KES".parse().unwrap(), AccountKind::Wallet, 9_000_000);
        for (epoch, height, timestamp_us, block_hash, is_within_epoch) in [
            (0, height - 1, timestamp_us - 1, Hash([7; 32]), true),
            (0, height, timestamp_us, boundary_hash, true),
            (1, height + 1, timestamp_us + 1, Hash([7; 32]), true),
            (0, height + 1_000_000, timestamp_us + (1 << 45), Hash([7; 32]), false),
            (0, height + 1, timestamp_us - 1, Hash([7; 32]), false),
            (0, height - 1, timestamp_us + 1, Hash([7; 32]), false),
            (0, height, timestamp_us, Hash([7; 32]), false),
            (0, height, timestamp_us + 1, boundary_hash, false),
            (1, height, timestamp_us + 1, Hash([7; 32]), false),
            (1, height + 1, timestamp_us - 1, Hash([7; 32]), false),
        ] {
            let (committee, fact) =
                (epochs.get_committee(epoch).unwrap(), Fact::Account { id: 1, state: Some(account.into()) });
            let claim = Claim { epoch, height, block_hash, timestamp_us, fact };
            let sign_claim =
                |node| (node, claim.sign(committee, keys.get_key(&committee.get_node(node).public_key)));
            let statement =
                Statement { signatures: committee.get_verifiers().map(sign_claim).collect(), claim };
            let text = const_hex::encode(encode_frame(&statement));
            let result = verify_document(epochs.clone(), ProofKind::Statement, &text);
            let expected = match is_within_epoch {
                false => Some(VerifyError::OutsideEpoch { epoch, height }),
                true => (replaces_keys && epoch == 0).then_some(VerifyError::RetiredKeys { epoch }),
            };
            let error = result.err().map(|error| error.downcast::<VerifyError>().unwrap());
            assert_eq!(error, expected, "{:?}", statement.claim);
        }
    }
}
