//! `attestlog verify`: checks one proof offline, with the genesis file alone.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use attestlog_api::json::LogEntry;
use attestlog_config::load_genesis_file;
use attestlog_consensus::Evidence;
use attestlog_types::state::BalanceProof;
use attestlog_types::wire::{LoggedEntry, MAX_REPLY_BYTES};
use attestlog_types::{Genesis, Header, RangeReceipt};
use borsh::BorshDeserialize;
use clap::{Args, ValueEnum};
use serde_json::{Value, json};

use crate::backend::describe_balance;
use crate::output::OutputArguments;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum ProofKind {
    /// The outcome of one operation, from `lookup --json` or GET /v1/transfers/{id}.
    Receipt,
    /// A balance at one height, from `balance --json` or GET /v1/accounts/{id}?proof=true.
    Balance,
    /// Two conflicting signatures of one node, from an equivocation report.
    Evidence,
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
    output: OutputArguments,
}

pub fn run_verify(arguments: &VerifyArguments) -> Result<()> {
    let genesis = load_genesis_file(&arguments.genesis)?;
    let path = &arguments.file;
    let text = read_input(path).with_context(|| format!("cannot read {}", path.display()))?;
    let facts = verify_document(&genesis, arguments.kind, &text)
        .with_context(|| format!("{} is not valid", path.display()))?;
    arguments.output.print_report(&facts)
}

fn read_input(path: &Path) -> Result<String> {
    let input: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let text = io::read_to_string(input.take(MAX_REPLY_BYTES as u64))?;
    ensure!(text.len() < MAX_REPLY_BYTES, "the input exceeds {MAX_REPLY_BYTES} bytes");
    Ok(text)
}

/// Returns what the proof in `text` proves.
fn verify_document(genesis: &Genesis, kind: ProofKind, text: &str) -> Result<Value> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let document = if text.starts_with('{') { serde_json::from_str(text)? } else { Value::from(text) };
    let mut facts = match kind {
        ProofKind::Receipt => verify_receipt(genesis, &decode_proof(&document, "receipt")?)?,
        ProofKind::Balance => {
            let proof: BalanceProof = decode_proof(&document, "proof")?;
            describe_balance(proof.verify(genesis)?, &proof.finality.header)
        }
        ProofKind::Evidence => {
            let evidence: Evidence = decode_proof(&document, "evidence")?;
            let offender = evidence.verify(genesis)?;
            json!({"offender": offender, "name": genesis.get_node(offender).name, "view": evidence.get_view()})
        }
    };
    let is_conflict = document["status"] == "conflict";
    check_claims(&document, &facts, if is_conflict { &["status", "reason"] } else { &[] })?;
    check_claims(&document["entry"], &facts, &[])?;
    facts["valid"] = true.into();
    Ok(facts)
}

fn decode_proof<T: BorshDeserialize>(document: &Value, field: &str) -> Result<T> {
    let text = (document.as_str().or(document[field].as_str()))
        .with_context(|| format!("the JSON object has no {field:?} field"))?;
    let bytes = const_hex::decode(text).with_context(|| format!("the {field} is not hexadecimal"))?;
    borsh::from_slice(&bytes).with_context(|| format!("the {field} is malformed"))
}

fn verify_receipt(genesis: &Genesis, receipt: &RangeReceipt) -> Result<Value> {
    receipt.verify(genesis)?;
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

/// People read the fields beside the proof, so those must not contradict it.
fn check_claims(claims: &Value, facts: &Value, ignored_names: &[&str]) -> Result<()> {
    for (name, claim) in claims.as_object().into_iter().flatten() {
        if let Some(fact) = facts.get(name).filter(|_| !ignored_names.contains(&name.as_str())) {
            ensure!(claim == fact, "the field {name} is {claim}, but the proof gives {fact}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster, build_unexecuted_block};
    use attestlog_types::wire::encode_frame;
    use attestlog_types::{FinalityProof, Hash, Operation, Phase, TransferId, Vote};

    use super::*;

    fn create_receipt(cluster: &TestCluster) -> RangeReceipt {
        let envelope = cluster.sign_envelope(vec![Operation::new_transfer(TransferId::new(1, 1), 1, 2, 250)]);
        let block =
            build_unexecuted_block(cluster.genesis.get_header(), GENESIS_TIMESTAMP_US + 1, &[envelope]);
        let (header, certificate) = (*block.get_header(), Some(cluster.certify_header(block.get_header())));
        RangeReceipt::new(&block, 0..1, FinalityProof { header, descendants: Vec::new(), certificate })
    }

    #[test]
    fn receipt_must_match_its_proof_and_the_fields_beside_it() {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let verify_receipt = |receipt: &RangeReceipt, amount: &str| {
            let document =
                json!({"entry": {"amount": amount}, "receipt": const_hex::encode(encode_frame(receipt))});
            verify_document(&cluster.genesis, ProofKind::Receipt, &document.to_string())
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
    fn evidence_names_only_the_node_that_signed_twice() {
        let cluster = TestCluster::new(&[1, 1, 1, 1], 1, 2);
        let sign_vote = |byte| {
            let vote = Vote { phase: Phase::Attest, view: 3, height: 9, block_hash: Hash([byte; 32]) };
            (vote, vote.sign(&cluster.genesis, &cluster.node_keys[2]))
        };
        let verify_evidence = |verifier, votes| {
            let text = const_hex::encode(Evidence::Votes { verifier, votes }.encode());
            verify_document(&cluster.genesis, ProofKind::Evidence, &text)
        };
        assert_eq!(verify_evidence(2, [sign_vote(1), sign_vote(2)]).unwrap()["name"], "verifier-2");
        assert!(verify_evidence(1, [sign_vote(1), sign_vote(2)]).is_err());
        assert!(verify_evidence(2, [sign_vote(1), sign_vote(1)]).is_err());
    }
}
