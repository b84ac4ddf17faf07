//! The methods that need no session.

use attestlog_client::http::generate_fork_safe_id;
use attestlog_client::{deserialize_operations, serialize_operations};
use attestlog_types::{Genesis, Operation, OperationKind, ResultCode, SigningKey};

use crate::actions::{describe_action, parse_action};
use crate::message::{
    Response, catch_errors, create_invalid_error, report_unknown_method, respond_with, split_request,
};
use crate::records::{GenesisRecord, HeaderRecord, OperationRecord, convert_operations};

pub fn call_function(request: &[u8]) -> Vec<u8> {
    catch_errors(|| run_function(request)).unwrap_or_else(|error| error)
}

fn run_function(request: &[u8]) -> Response {
    let (method, arguments) = split_request::<String>(request)?;
    match method.as_str() {
        "generate_id" => respond_with(generate_fork_safe_id()),
        "create_operation" => {
            let (kind, fields): (OperationKind, Vec<(String, String)>) = arguments.decode()?;
            let action = parse_action(kind, &fields).map_err(create_invalid_error)?;
            action.check_values().map_err(create_invalid_error)?;
            respond_with(OperationRecord::new(&Operation::new(generate_fork_safe_id(), action)))
        }
        "parse_reference" => {
            let text = arguments.decode::<String>()?;
            let reference = attestlog_types::parse_reference(&text);
            respond_with(
                reference.map_err(|cause| create_invalid_error(format!("reference {text:?} {cause}")))?,
            )
        }
        "describe_operation" => respond_with(describe_action(
            arguments.decode::<OperationRecord>()?.into_operation()?.get_action(),
        )),
        "serialize_operations" => {
            respond_with(serialize_operations(&convert_operations(arguments.decode()?)?)?)
        }
        "deserialize_operations" => {
            let operations = deserialize_operations(&arguments.decode::<String>()?)?;
            let records = Vec::from_iter(operations.iter().map(OperationRecord::new));
            if convert_operations(records.clone())? != operations {
                let message =
                    "the stored operations have a key, origin or mask, which only the Rust client keeps";
                return Err(create_invalid_error(message));
            }
            respond_with(records)
        }
        "parse_genesis" => {
            let genesis = Genesis::from_json(&arguments.decode::<String>()?).map_err(create_invalid_error)?;
            respond_with(GenesisRecord::new(&genesis))
        }
        "hash_header" => respond_with(arguments.decode::<HeaderRecord>()?.into_header().compute_hash()),
        "get_public_key" => respond_with(SigningKey::from_seed(arguments.decode()?).get_public_key()),
        // Lets each package's tests check its enumerations.
        "list_names" => {
            let kinds =
                (0..=u8::MAX).map_while(|code| borsh::from_slice(&[code]).ok().map(OperationKind::get_name));
            let results =
                (0..=u8::MAX).map_while(|code| borsh::from_slice(&[code]).ok().map(ResultCode::get_name));
            respond_with((Vec::from_iter(kinds), Vec::from_iter(results)))
        }
        _ => report_unknown_method(&method),
    }
}
