//! `lookup` on an archive, a backup or a data directory.

use anyhow::{Result, ensure};
use attestlog_api::IdState;
use attestlog_types::receipt::UnknownReason;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{RangeReceipt, TransferId};

use crate::chain::scan_chain;
use crate::cutoff::{find_last_header_before, format_time};
use crate::source::Source;

/// An index finds the id, and only the verified blocks of its whole window show that it is absent.
pub fn look_up_id(source: &Source, id: TransferId) -> Result<IdState> {
    let create_state = |receipt| IdState::Logged {
        receipt: std::sync::Arc::new(anchor_receipt(source, receipt).into()),
        index: 0,
    };
    if let Some(receipt) = source.find_receipt(&id)? {
        source.verify_finality(&receipt.finality)?;
        return Ok(create_state(receipt));
    }
    let (head, window_us) = (source.read_head()?, source.genesis.get_id_window_us(&id));
    let start = find_last_header_before(source, *window_us.start(), &head)?;
    let mut found = None;
    scan_chain(source, &start, &find_last_header_before(source, window_us.end() + 1, &head)?, |batch| {
        for block in batch.blocks {
            let index =
                block.iter_entries().position(|entry| entry.operation.id == id && entry.result.is_outcome());
            found = found.take().or(index.map(|index| (block, index)));
        }
        Ok(())
    })?;
    if let Some((block, index)) = found {
        let finality = source.read_finality(BlockSelector::Height(block.get_height()))?;
        let receipt = RangeReceipt::new(&block, index..index + 1, finality);
        ensure!(
            source.verify_finality(&receipt.finality)? == *block.get_header(),
            "{} returned another header",
            source.name
        );
        return Ok(create_state(receipt));
    }
    ensure!(
        head.timestamp_us > *window_us.end(),
        "id {id} is not in {}, which ends at {}, and may have been paid up to {}; ask the cluster",
        source.name,
        format_time(head.timestamp_us),
        format_time(*window_us.end())
    );
    Ok(UnknownReason::for_absent_id(&source.genesis, &id).map_or(IdState::Expired, IdState::Unknown))
}

/// Replaces a proof that rests on retired keys, if the source reaches the boundary of its epoch.
fn anchor_receipt(source: &Source, receipt: RangeReceipt) -> RangeReceipt {
    let (epochs, header) = (source.get_epochs(), receipt.finality.header);
    let Err(retirement) = epochs.verify_anchored_finality(&receipt.finality) else { return receipt };
    let link = source.renew_finality(&epochs, header.height).map(|link| link.proof);
    match link.ok().filter(|link| link.header == header && epochs.verify_anchored_finality(link).is_ok()) {
        Some(finality) => RangeReceipt { finality, ..receipt },
        None => {
            tracing::warn!("{} has no link from the receipt to the current keys: {retirement}", source.name);
            receipt
        }
    }
}
