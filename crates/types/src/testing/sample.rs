//! A block with every kind, optional field and effect of format 2. It is well formed, but was not executed.

use super::{TestCluster, derive_test_key};
use crate::{
    AccountKind, Action, Block, BlockBody, BlockContents, Currency, Effect, Envelope, FreezeDirection, Hash,
    Header, HeaderOptions, KeyHash, Operation, Permissions, ResultCode, TransferId, compute_attachment_hash,
};

pub const ORIGIN: u64 = 0x0123_4567_89ab_cdef;
const ATTACHMENTS: [&[u8]; 2] = [b"a proposal", b""];

/// Returns a child of `parent`, one millisecond later, with two expiries and three envelopes.
pub fn build_sample_block(cluster: &TestCluster, parent: &Header, options: HeaderOptions) -> Block {
    let timestamp_us = parent.timestamp_us + 1000;
    let mut ids =
        (1..).map(|index: u128| TransferId::new(timestamp_us / 1000, index * 0x0123_4567_89ab_cdef_0123));
    let hold_id = TransferId::new(timestamp_us / 1000, 0);
    let mut create = |action| Operation::new(ids.next().expect("the range is endless"), action);

    let expiries = [(1, 40), (u64::MAX, u64::MAX)]
        .map(|(debit, amount)| create(Action::ExpireHold { hold_id, debit, credit: 2, amount }));
    let mut entries = list_actions(hold_id).map(|(action, result, effect)| (create(action), result, effect));
    // The authority changes, is inherited within and across groups, and changes back.
    for (operation, ..) in &mut entries[1..5] {
        (operation.origin, operation.mask) = (ORIGIN, Permissions::TRANSFER);
    }
    for (index, key) in [(1, "order-17"), (3, "order-18"), (6, "order-17")] {
        entries[index].0.idempotency_key = KeyHash::new("default", key).ok();
    }
    entries[1].0 = Operation { linked: true, code: 513, reference: *b"invoice 00000017", ..entries[1].0 };

    let mut envelopes = vec![cluster.sign_envelope(entries.iter().map(|entry| entry.0).collect())];
    let [schedule_hash, activation_hash] = ATTACHMENTS.map(compute_attachment_hash);
    let actions = [
        Action::ScheduleEpoch { attachment_hash: schedule_hash },
        Action::ActivateEpoch { attachment_hash: activation_hash },
    ];
    envelopes.extend(actions.into_iter().zip(ATTACHMENTS).map(|(action, attachment)| {
        Envelope::sign_with_attachment(&cluster.genesis, 0, &cluster.signer_key, create(action), attachment)
            .expect("the attachment has that hash")
    }));
    let body = BlockBody::from_envelopes(&envelopes).and_then(|body| body.with_expiries(expiries.into()));

    let results = [ResultCode::Committed; 2].into_iter().chain(entries.iter().map(|entry| entry.1));
    let results = results.chain([ResultCode::MissingApproval, ResultCode::NoScheduledChange]).collect();
    let effects =
        (expiries.len() as u32..).zip(&entries).filter_map(|(index, entry)| Some((index, entry.2?)));
    BlockContents::with_effects(body.expect("the body is small"), results, effects.collect())
        .into_block_with_options(parent, timestamp_us, Hash::ZERO, parent.state_root, options)
}

fn list_actions(hold_id: TransferId) -> [(Action, ResultCode, Option<Effect>); 17] {
    use ResultCode::*;
    let resolve = |moved, released| Some(Effect::HoldResolved { debit: 3, credit: 4, moved, released });
    let transfer = |up_to| Action::Transfer { debit: 1, credit: 2, amount: 250, up_to };
    let (account, direction) = (5, FreezeDirection::Debit);
    [
        (transfer(false), Committed, None),
        (transfer(true), Committed, Some(Effect::Moved { amount: 70 })),
        (Action::Hold { debit: 3, credit: 4, amount: 250, timeout_seconds: 900 }, Committed, None),
        (Action::Capture { hold_id, amount: Some(200) }, Committed, resolve(200, 50)),
        (Action::Capture { hold_id, amount: None }, UnknownHold, None),
        (Action::Void { hold_id }, Committed, resolve(0, 250)),
        (transfer(true), DuplicateKey, Some(Effect::DuplicateKey { first_position: 3 })),
        (
            Action::OpenAccount { account: 99, currency: Currency::TEST, kind: AccountKind::Wallet },
            Committed,
            None,
        ),
        (
            Action::SetLimits { account, min_balance: Some(-5000), max_balance: Some(u64::MAX) },
            Committed,
            Some(Effect::LimitsReplaced { previous_min: Some(0), previous_max: None }),
        ),
        (
            Action::SetLimits { account, min_balance: None, max_balance: Some(0) },
            Committed,
            Some(Effect::LimitsReplaced { previous_min: Some(-5000), previous_max: None }),
        ),
        (Action::Freeze { account, direction }, Committed, None),
        (
            Action::Unfreeze { account, direction: FreezeDirection::Both },
            Committed,
            Some(Effect::FreezeChanged { direction }),
        ),
        (
            Action::AddSigner {
                public_key: derive_test_key("signer-1").get_public_key(),
                permissions: Permissions::ALL,
            },
            Committed,
            None,
        ),
        (
            Action::SetPermissions { signer: 1, permissions: Permissions::LIMITS },
            Committed,
            Some(Effect::PermissionsReplaced { previous: Permissions::ALL }),
        ),
        (Action::RevokeSigner { signer: 1 }, Committed, None),
        (Action::RecordBatch { index: 1, name: [7; 16], content: [8; 16], code: 2 }, BatchConflict, None),
        (Action::CancelEpoch { config_hash: Hash([9; 32]) }, NoScheduledChange, None),
    ]
}
