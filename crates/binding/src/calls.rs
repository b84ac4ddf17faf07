//! The methods of a session.

use std::time::Duration;

use attestlog_client::http::{
    Client, ClientError, Cursor, FollowerState, LookupItem, ProofVerifier, decode_proof,
};
use attestlog_types::operation::check_currencies;
use attestlog_types::{AbsenceStatement, Envelope, SignerIndex, SigningKey, TransferId};
use bytes::Bytes;

use crate::attested_records::{
    HistoryPageRecord, HistoryQueryRecord, HoldRecord, PastBalanceRecord, StateStatementRecord,
};
use crate::message::{
    Arguments, Response, create_invalid_error, encode_value, report_unknown_method, respond_with,
    split_request,
};
use crate::records::{
    AccountRecord, BlockRecord, EntryRecord, HeaderRecord, OperationRecord, OutcomeList, StatementRecord,
    convert_id, convert_operations, parse_currencies,
};

/// Before the arguments, `request` has the call's timeout in seconds and an optional `min_height`.
pub(crate) async fn run_call(mut client: Client, request: Vec<u8>) -> Response {
    let ((method, timeout, min_height), arguments) = split_request::<(String, f64, Option<u64>)>(&request)?;
    client = client.with_timeout(Duration::try_from_secs_f64(timeout).unwrap_or(Duration::MAX));
    if let Some(min_height) = min_height {
        client = client.with_min_height(min_height);
    }
    match method.as_str() {
        "submit" => {
            let (records, key): (_, Option<String>) = arguments.decode()?;
            let operations = convert_operations(records)?;
            respond_with(OutcomeList::new(match key {
                Some(key) => Box::pin(client.submit_with_key(&key, &operations)).await?,
                None => client.submit(&operations).await?,
            }))
        }
        // A future is as large as its largest branch, so payments do not share one with the rest.
        _ => Box::pin(run_read(&client, &method, arguments)).await,
    }
}

async fn run_read(client: &Client, method: &str, arguments: Arguments<'_>) -> Response {
    match method {
        "look_up_outcomes" => {
            let convert_item = |item| match item {
                Ok(record) => OperationRecord::into_operation(record).map(LookupItem::Operation),
                Err(id) => convert_id(id).map(LookupItem::Id),
            };
            let items =
                arguments.decode::<Vec<_>>()?.into_iter().map(convert_item).collect::<Result<Vec<_>, _>>()?;
            respond_with(OutcomeList::new(client.look_up_outcomes(&items).await?))
        }
        "synchronize_clock" => {
            client.synchronize_clock().await;
            respond_with(())
        }
        "read_account" => {
            respond_with(client.read_account(arguments.decode()?).await?.map(AccountRecord::from_read))
        }
        "look_up_key" => {
            respond_with(OutcomeList::new(client.look_up_key(&arguments.decode::<String>()?).await?))
        }
        "read_history" => {
            let query = arguments.decode::<HistoryQueryRecord>()?.into_query();
            respond_with(HistoryPageRecord::new(client.read_history_page(query).await?))
        }
        "read_past_balance" => {
            let (account_id, time_us) = arguments.decode()?;
            respond_with(PastBalanceRecord::new(client.read_past_balance(account_id, time_us).await?))
        }
        "read_hold" => {
            let read = client.read_hold(arguments.decode()?).await?;
            respond_with(read.hold.map(|hold| HoldRecord::new(hold, read.height)))
        }
        "read_statement" => {
            respond_with(StateStatementRecord::new(&client.read_statement(arguments.decode()?).await?))
        }
        "renew_receipt" => respond_with(client.renew_receipt(&arguments.decode::<Bytes>()?).await?),
        "read_head" => respond_with(HeaderRecord::new(&client.read_head().await?)),
        "read_block" => respond_with(BlockRecord::new(&*client.read_block(arguments.decode()?).await?, 0)),
        "verify_chain" => {
            let start = arguments.decode::<HeaderRecord>()?.into_header();
            respond_with(HeaderRecord::new(&client.verify_chain(start).await?))
        }
        // The host keeps the follower's state as opaque bytes, so a follower needs no closing and survives `fork`.
        "poll_log" => {
            let (cursor, state): (Cursor, Option<Vec<u8>>) = arguments.decode()?;
            let state =
                state.map(|state| borsh::from_slice(&state).map_err(create_invalid_error)).transpose()?;
            let mut state = state.unwrap_or(FollowerState::from(cursor));
            let batch = client.poll_log(&mut state).await?;
            let blocks = batch.blocks.iter().map(|block| BlockRecord::new(block, batch.first_position));
            respond_with((encode_value(&state), batch.incarnation, Vec::from_iter(blocks)))
        }
        _ => report_unknown_method(method),
    }
}

pub(crate) fn run_verification(verifier: &ProofVerifier, method: &str, arguments: Arguments) -> Response {
    let decode_statement = |encoded: &[u8]| -> Result<_, ClientError> {
        let statement: AbsenceStatement = decode_proof("absence statement", encoded)?;
        verifier.verify_absence(&statement)?;
        Ok(statement)
    };
    match method {
        "get_epoch_proofs" => respond_with(encode_value(&verifier.get_epochs().get_links(0))),
        "get_checkpoint" => respond_with(verifier.get_epochs().get_checkpoint().to_string()),
        "verify_finality" => {
            respond_with(HeaderRecord::new(&verifier.verify_header(&arguments.decode::<Bytes>()?)?))
        }
        "verify_entries" => {
            let entries = verifier.verify_entries(&arguments.decode::<Bytes>()?)?;
            respond_with(Vec::from_iter(entries.into_iter().map(EntryRecord::new)))
        }
        "verify_receipt" => {
            let (receipt, expected): (Bytes, Option<OperationRecord>) = arguments.decode()?;
            let expected = expected.map(OperationRecord::into_operation).transpose()?;
            respond_with(EntryRecord::new(verifier.verify_receipt(&receipt, expected.as_ref())?))
        }
        "verify_balance" => {
            let (proof, account_id): (Bytes, u64) = arguments.decode()?;
            respond_with(AccountRecord::new(verifier.verify_balance(&proof, account_id)?, None))
        }
        "verify_statement" => {
            let (statement, subject): (Bytes, _) = arguments.decode()?;
            respond_with(StateStatementRecord::new(&verifier.verify_statement(&statement, subject)?))
        }
        "verify_blocks" => {
            let (blocks, finality_proof): (Vec<Bytes>, Bytes) = arguments.decode()?;
            let blocks = verifier.verify_blocks(blocks, &finality_proof)?;
            respond_with(Vec::from_iter(blocks.iter().map(|block| BlockRecord::new(block, 0))))
        }
        "verify_absence" => {
            respond_with(StatementRecord::new(&decode_statement(&arguments.decode::<Bytes>()?)?))
        }
        "is_absent" | "is_expired" => {
            let (id, encoded): (TransferId, Vec<Bytes>) = arguments.decode()?;
            let statements =
                encoded.iter().map(|bytes| decode_statement(bytes)).collect::<Result<Vec<_>, _>>()?;
            respond_with(match method {
                "is_absent" => verifier.is_absent(&id, &statements),
                _ => verifier.is_expired(&id, &statements),
            })
        }
        "sign_envelope" => {
            let (index, seed, records, allowed): (SignerIndex, [u8; 32], _, Vec<String>) =
                arguments.decode()?;
            let (key, operations) = (SigningKey::from_seed(seed), convert_operations(records)?);
            check_currencies(&operations, &parse_currencies(&allowed)?, "add it to allowed_currencies")
                .map_err(create_invalid_error)?;
            let envelope = Envelope::sign(verifier.get_genesis(), index, &key, operations);
            respond_with(envelope.map_err(create_invalid_error)?.as_bytes())
        }
        _ => report_unknown_method(method),
    }
}
