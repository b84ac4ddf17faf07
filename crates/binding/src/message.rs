//! Requests and responses.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};

use attestlog_client::http::ClientError;
use borsh::{BorshDeserialize, BorshSerialize};

/// An encoded successful response, or an error.
pub(crate) type Response = Result<Vec<u8>, ClientError>;

/// The first byte of a response. An error continues with an HTTP status as a `u16`, and a message.
#[derive(BorshSerialize)]
enum Status {
    Success,
    Invalid,
    Refused,
    Unavailable,
    LogDiverged,
    Verification,
    Panic,
    Unconfirmed,
}

/// The arguments of one method.
#[derive(Clone, Copy)]
pub(crate) struct Arguments<'a>(&'a [u8]);

impl Arguments<'_> {
    pub fn decode<T: BorshDeserialize>(self) -> Result<T, ClientError> {
        borsh::from_slice(self.0).map_err(create_invalid_error)
    }
}

/// Splits `request` into a leading value and the rest.
pub(crate) fn split_request<T: BorshDeserialize>(
    mut request: &[u8],
) -> Result<(T, Arguments<'_>), ClientError> {
    Ok((T::deserialize(&mut request).map_err(create_invalid_error)?, Arguments(request)))
}

pub(crate) fn create_invalid_error(cause: impl ToString) -> ClientError {
    ClientError::Invalid(cause.to_string())
}

pub(crate) fn report_unknown_method(method: &str) -> Response {
    Err(ClientError::Invalid(format!("the native library has no method {method:?}")))
}

pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    let encode = || {
        // Growing the buffer would copy each receipt again.
        let mut bytes = Vec::with_capacity(borsh::object_length(value)?);
        value.serialize(&mut bytes).map(|()| bytes)
    };
    encode().expect("a vector accepts every write")
}

pub(crate) fn respond_with(result: impl BorshSerialize) -> Response {
    Ok(encode_value(&(Status::Success, result)))
}

/// Returns the result of `run`, or the response for its error or panic.
pub(crate) fn catch_errors<T>(run: impl FnOnce() -> Result<T, ClientError>) -> Result<T, Vec<u8>> {
    encode_errors(catch_unwind(AssertUnwindSafe(run)))
}

pub(crate) fn encode_errors<T>(
    result: Result<Result<T, ClientError>, Box<dyn Any + Send>>,
) -> Result<T, Vec<u8>> {
    let (status, http_status, message) = match result {
        Ok(Ok(value)) => return Ok(value),
        Ok(Err(ClientError::Invalid(message))) => (Status::Invalid, 0, message),
        Ok(Err(ClientError::Refused { status, message })) => (Status::Refused, status, message),
        Ok(Err(ClientError::Unavailable(message))) => (Status::Unavailable, 0, message),
        Ok(Err(ClientError::LogDiverged(message))) => (Status::LogDiverged, 0, message),
        Ok(Err(ClientError::Verification(message))) => (Status::Verification, 0, message),
        Ok(Err(ClientError::Unconfirmed(message))) => (Status::Unconfirmed, 0, message),
        Err(payload) => {
            let cause = payload.downcast_ref::<String>().map(String::as_str);
            let cause = cause.or(payload.downcast_ref::<&str>().copied()).unwrap_or("unknown cause");
            (Status::Panic, 0, format!("internal error, after which a submission may still commit: {cause}"))
        }
    };
    Err(encode_value(&(status, http_status, message)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_an_error_response() {
        let response = catch_errors::<()>(|| panic!("index {} is out of range", 7)).unwrap_err();
        let (status, _, message): (u8, u16, String) = borsh::from_slice(&response).unwrap();
        assert_eq!(status, Status::Panic as u8);
        assert!(message.ends_with("index 7 is out of range"), "{message}");
    }
}
