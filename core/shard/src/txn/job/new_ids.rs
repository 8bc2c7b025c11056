//! Learning that an ID is new before its job is made, so that the job need not be parked for a load.
//!
//! Nearly every ID is new, and the engine can nearly always say so without I/O.

use tallyport_model::{
    Address, Blob, Clock, Slot,
    protocol::ToShard,
    rows::{Query, Row},
};

use crate::{
    Leader,
    row_keys::{self, Space},
};

impl Leader {
    /// As [`Leader::receive`]. `quick_load` answers a query from the engine as it is now, if it can.
    #[inline]
    pub fn receive_with(
        &mut self,
        from: Address,
        message: ToShard,
        clock: &mut Clock,
        quick_load: impl FnOnce(&Query) -> Option<Vec<Row>>,
    ) {
        let rows = receipt_query(&message).and_then(|query| quick_load(&query));
        self.engine_lacks_receipt = rows.is_some_and(|rows| rows.is_empty());
        self.receive(from, message, clock);
        self.engine_lacks_receipt = false;
    }
}

fn receipt_query(message: &ToShard) -> Option<Query> {
    let id = match message {
        ToShard::Prepare { id, .. } => id.as_ref()?,
        ToShard::Decide(decide) if decide.receipt_at.is_none() => {
            &decide.idempotency_key.as_ref()?.id
        }
        _ => return None,
    };
    let row = row_keys::can_name(id).then(|| row_keys::head(Space::Receipts, Slot::of(id), id))?;
    Some(Query::Row(Blob::new(&row)))
}
