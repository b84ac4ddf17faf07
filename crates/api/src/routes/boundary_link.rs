//! Makes an exported receipt independent of retired keys.

use std::sync::Arc;

use attestlog_types::BlockReceipt;
use attestlog_types::wire::{Answer, Query, QueryReply};

use crate::ApiState;

/// Links `receipt` to its epoch's boundary if it rests on retired keys. Returns whether it now rests on none.
pub(super) async fn add_boundary_link(state: &ApiState, receipt: &mut Arc<BlockReceipt>) -> bool {
    let (service, header) = (state.get_service(), receipt.finality.header);
    let epochs = service.get_epochs();
    if epochs.check_certifying_keys(receipt.finality.get_certified_header()).is_err()
        && let Ok(QueryReply { answer: Answer::Finality(link), .. }) =
            service.run_query(0, Query::BoundaryLink { height: header.height }).await
        && link.header == header
        && epochs.verify_anchored_finality(&link).is_ok()
    {
        Arc::make_mut(receipt).finality = *link;
    }
    epochs.check_certifying_keys(receipt.finality.get_certified_header()).is_ok()
}
