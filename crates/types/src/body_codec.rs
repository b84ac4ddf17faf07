//! The layout of a body: an optional run of expiries, then envelopes. Both are called runs here.

use crate::codec::{create_truncation_error, take_array};
use crate::envelope::{
    MAX_ATTACHMENT_BYTES, SIGNATURE_BYTES, check_operation_count, compute_attachment_hash,
};
use crate::operation::check_groups;
use crate::operation_codec::Authority;
use crate::{DecodeError, MAX_BLOCK_EXPIRIES, NO_SIGNER, Operation, OperationKind, SignerIndex};

/// Starts the run of expiries. No envelope starts like this, because its count would be zero.
const EXPIRY_MARKER: [u8; 4] = [0; 4];
/// The marker, the count and the longest expiries.
pub(crate) const MAX_EXPIRY_RUN_BYTES: usize = EXPIRY_MARKER.len() + 2 + MAX_BLOCK_EXPIRIES * 60;

/// The state of decoding a run, between two of its operations.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunDecoder {
    authority: Authority,
    pub signer: SignerIndex,
    pub remaining_count: u16,
    pub is_expiry_run: bool,
}

/// What follows the operations of a run. Expiries have neither part.
#[derive(Clone, Copy, Default)]
pub struct RunSuffix<'a> {
    pub attachment: Option<&'a [u8]>,
    pub signature: &'a [u8],
}

impl RunDecoder {
    /// Removes what precedes the run's operations from `input`. Only the first run of a body `may_hold_expiries`.
    #[inline]
    pub fn start_run(input: &mut &[u8], may_hold_expiries: bool) -> Result<Self, DecodeError> {
        let prefix @ [signer @ .., _, _] = take_array::<4>(input)?;
        if may_hold_expiries && prefix == EXPIRY_MARKER {
            let remaining_count = u16::from_le_bytes(take_array(input)?);
            check_expiry_count(remaining_count.into())?;
            return Ok(Self { signer: NO_SIGNER, remaining_count, is_expiry_run: true, ..Self::default() });
        }
        let remaining_count = u16::from_le_bytes([prefix[2], prefix[3]]);
        check_operation_count(remaining_count.into())?;
        Ok(Self { signer: SignerIndex::from_le_bytes(signer), remaining_count, ..Self::default() })
    }

    #[inline(always)]
    pub fn take_operation(&mut self, input: &mut &[u8]) -> Result<Operation, DecodeError> {
        self.remaining_count -= 1;
        Operation::decode_next(&mut self.authority, input)
    }

    /// Removes what follows the run's last operation from `input`.
    #[inline]
    pub fn take_suffix<'a>(
        &self,
        input: &mut &'a [u8],
        last_kind: OperationKind,
    ) -> Result<RunSuffix<'a>, DecodeError> {
        if self.is_expiry_run {
            return Ok(RunSuffix::default());
        }
        let attachment = last_kind.has_attachment().then(|| {
            let length = u32::from_le_bytes(take_array(input)?);
            input.split_off(..length as usize).ok_or_else(create_truncation_error)
        });
        let attachment = attachment.transpose()?;
        Ok(RunSuffix {
            attachment,
            signature: input.split_off(..SIGNATURE_BYTES).ok_or_else(create_truncation_error)?,
        })
    }
}

/// Removes one valid run from the front of `input`, and appends its operations to `operations`.
pub(crate) fn take_run<'a>(
    input: &mut &'a [u8],
    may_hold_expiries: bool,
    operations: &mut Vec<Operation>,
) -> Result<(RunDecoder, RunSuffix<'a>), DecodeError> {
    let (mut decoder, first_index) = (RunDecoder::start_run(input, may_hold_expiries)?, operations.len());
    let count = usize::from(decoder.remaining_count).min(input.len() / Operation::MIN_ENCODED_BYTES);
    // `reserve` would allocate four operations for an envelope of one.
    if first_index == 0 {
        operations.reserve_exact(count)
    } else {
        operations.reserve(count)
    }
    // Runs of unkeyed transfers, which are most, need no second pass.
    let mut is_plain = !decoder.is_expiry_run;
    while decoder.remaining_count > 0 {
        let operation = decoder.take_operation(input)?;
        is_plain &= (operation.kind == OperationKind::Transfer) & operation.idempotency_key.is_none();
        operations.push(operation);
    }
    let run = &operations[first_index..];
    let suffix = decoder.take_suffix(input, run[run.len() - 1].kind)?;
    match (is_plain, decoder.is_expiry_run) {
        (true, _) => check_groups(&run[run.len() - 1..])?,
        (_, true) => check_expiries(run)?,
        (_, false) => check_envelope(run, suffix.attachment)?,
    }
    Ok((decoder, suffix))
}

/// Appends a run up to its signature. It holds expiries if its first operation is one.
pub(crate) fn encode_run<'a>(
    signer: SignerIndex,
    operations: impl ExactSizeIterator<Item = &'a Operation>,
    attachment: Option<&[u8]>,
    output: &mut Vec<u8>,
) {
    let mut operations = operations.peekable();
    match operations.peek().map(|first| first.kind) {
        Some(OperationKind::ExpireHold) => output.extend_from_slice(&EXPIRY_MARKER),
        _ => output.extend_from_slice(&signer.to_le_bytes()),
    }
    output.extend_from_slice(&(operations.len() as u16).to_le_bytes());
    let mut authority = Authority::default();
    operations.for_each(|operation| operation.encode_next(&mut authority, output));
    if let Some(attachment) = attachment {
        output.extend_from_slice(&(attachment.len() as u32).to_le_bytes());
        output.extend_from_slice(attachment);
    }
}

/// Checks the rules of an envelope that involve more than one operation's fields.
pub(crate) fn check_envelope(operations: &[Operation], attachment: Option<&[u8]>) -> Result<(), DecodeError> {
    check_groups(operations)?;
    for operation in operations {
        if operation.kind == OperationKind::ExpireHold {
            return operation.check_fields();
        }
        let cause = match (operation.kind.has_attachment(), attachment) {
            (false, None) => continue,
            (false, Some(_)) => "takes no attachment".into(),
            (true, _) if operations.len() > 1 => "must be alone in its envelope".into(),
            (true, None) => "needs an attachment".into(),
            (true, Some(bytes)) if bytes.len() > MAX_ATTACHMENT_BYTES => {
                format!(
                    "has an attachment of {} bytes, over the limit of {MAX_ATTACHMENT_BYTES}",
                    bytes.len()
                )
            }
            (true, Some(bytes)) if compute_attachment_hash(bytes).0 == operation.get_wide_value() => continue,
            (true, Some(_)) => String::from("does not hold the hash of its attachment"),
        };
        return Err(operation.create_error(&cause));
    }
    Ok(())
}

/// Checks that `operations` are expiries with no field beyond those of their action.
pub(crate) fn check_expiries(operations: &[Operation]) -> Result<(), DecodeError> {
    check_expiry_count(operations.len())?;
    let is_expiry = |operation: &&Operation| {
        operation.kind == OperationKind::ExpireHold
            && **operation == Operation::new(operation.id, operation.get_action())
    };
    match operations.iter().find(|operation| !is_expiry(operation)) {
        Some(operation) => Err(operation.create_error("is among the expiries but is not a valid one")),
        None => Ok(()),
    }
}

fn check_expiry_count(count: usize) -> Result<(), DecodeError> {
    if (1..=MAX_BLOCK_EXPIRIES).contains(&count) {
        return Ok(());
    }
    Err(DecodeError::new(format!("a run holds 1 to {MAX_BLOCK_EXPIRIES} expiries, not {count}")))
}
