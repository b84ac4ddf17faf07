//! Runs the commands of the shared client suite with the Rust client. `clients/tests/drivers.py` defines them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use attestlog_client::http::{
    Client, ClientConfig, ClientError, Cursor, FollowerState, LookupItem, OutcomeReport,
};
use attestlog_client::{Outcome, deserialize_operations};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Genesis, SigningKey};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut clients = Vec::new();
    for line in std::io::stdin().lines() {
        let line = line?;
        match run_command(&mut clients, &Vec::from_iter(line.split('\t'))).await {
            Ok(fields) => println!("ok\t{}", fields.join("\t")),
            Err(error) => match error.downcast()? {
                ClientError::Invalid(message) => println!("invalid\t{message}"),
                ClientError::Refused { message, .. } => println!("refused\t{message}"),
                ClientError::Unavailable(message) => println!("unavailable\t{message}"),
                ClientError::LogDiverged(message) => println!("diverged\t{message}"),
                ClientError::Verification(message) => println!("verification\t{message}"),
                ClientError::Unconfirmed(message) => println!("unconfirmed\t{message}"),
            },
        }
    }
    Ok(())
}

async fn run_command(clients: &mut Vec<Client>, fields: &[&str]) -> Result<Vec<String>> {
    if let ["open", genesis, gateway_urls, gateway_token, node_urls, node_token, signer, proofs, checkpoint] =
        *fields
    {
        let parse_signer = |(index, seed): (&str, &str)| -> Result<_> {
            Ok((index.parse()?, SigningKey::from_seed(const_hex::decode_to_array(seed)?)))
        };
        let config = ClientConfig {
            gateway_urls: gateway_urls.split_whitespace().map(String::from).collect(),
            gateway_token: gateway_token.into(),
            node_urls: node_urls.split_whitespace().map(String::from).collect(),
            node_token: node_token.into(),
            signer: signer.split_once(':').map(parse_signer).transpose()?,
            ..ClientConfig::default()
        };
        let mut epochs = EpochChain::new(Arc::new(Genesis::from_json(genesis)?));
        if !checkpoint.is_empty() {
            epochs.require_checkpoint(checkpoint.parse()?)?;
        }
        if !proofs.is_empty() {
            epochs.merge_links(borsh::from_slice(&const_hex::decode(proofs)?)?)?;
        }
        clients.push(Client::from_epochs(epochs, config)?);
        return Ok(vec![(clients.len() - 1).to_string()]);
    }
    let client =
        clients[fields[1].parse::<usize>()?].clone().with_timeout(Duration::from_millis(fields[2].parse()?));
    Ok(match (fields[0], &fields[3..]) {
        ("submit", [stored, key]) if !key.is_empty() => client
            .submit_with_key(key, &deserialize_operations(stored)?)
            .await?
            .iter()
            .map(describe_report)
            .collect(),
        ("submit", [stored, _]) => {
            client.submit(&deserialize_operations(stored)?).await?.iter().map(describe_report).collect()
        }
        ("look_up", [stored]) => {
            let items =
                Vec::from_iter(deserialize_operations(stored)?.into_iter().map(LookupItem::Operation));
            client.look_up_outcomes(&items).await?.iter().map(describe_report).collect()
        }
        ("read_balance", [id]) => {
            let proven = client.read_account(id.parse()?).await?;
            vec![proven.map(|proven| proven.state.account.balance.to_string()).unwrap_or_default()]
        }
        ("get_trust", _) => {
            let epochs = client.get_verifier().get_epochs();
            vec![const_hex::encode(borsh::to_vec(&epochs.get_links(0))?), epochs.get_checkpoint().to_string()]
        }
        ("verify_receipt", [receipt]) => {
            vec![
                client
                    .get_verifier()
                    .verify_receipt(&const_hex::decode(receipt)?, None)?
                    .position
                    .to_string(),
            ]
        }
        ("renew_receipt", [receipt]) => {
            vec![const_hex::encode(client.renew_receipt(&const_hex::decode(receipt)?).await?)]
        }
        ("follow", [cursor, entry_count]) => {
            let (mut state, mut positions) = (FollowerState::from(cursor.parse::<Cursor>()?), Vec::new());
            while positions.len() < entry_count.parse()? {
                let batch = client.poll_log(&mut state).await?;
                positions.extend(batch.iter_entries().map(|entry| entry.position.to_string()));
            }
            [vec![state.cursor.to_string()], positions].concat()
        }
        _ => bail!("unknown command {fields:?}"),
    })
}

fn describe_report(OutcomeReport { id, outcome, portable_receipt, .. }: &OutcomeReport) -> String {
    let reason = match outcome {
        Outcome::Rejected { reason, .. } => reason.get_name(),
        Outcome::Unknown(reason) => reason.get_name(),
        _ => "",
    };
    let position =
        outcome.get_receipt().map(|receipt| receipt.get_position().to_string()).unwrap_or_default();
    let receipt = const_hex::encode(portable_receipt.clone().unwrap_or_default());
    format!("{id},{},{reason},{position},{receipt}", outcome.get_status())
}
