//! A new shard that has lost the end of its split is a mere copy again.
//!
//! Part of a copy is no state that the parent ever had, so a recovery deletes it. The parent may have deleted
//! those keys already, so a salvage lists all of them.

use std::io;

use tallyport_model::{
    Blob, GroupId,
    disk::EntryKind,
    rows::{Change, Changes, Query, names::Prefix},
};

use super::Replica;
use crate::{engine::Engine, listing::Listing};

/// The row in which a split counts the chunks received. It exists until the group becomes a shard.
const RECEIVED: &[u8] = &[Prefix::Ledger as u8, 33];
const PAGE_BYTES: usize = 1 << 20;

pub(super) fn is_one(replica: &Replica, engine: &Engine) -> bool {
    let changes = replica.entries.iter().filter(|it| it.kind == EntryKind::Rows);
    let changes = changes.flat_map(|entry| Changes::decode(&entry.body).map_while(Result::ok));
    let logged = changes.filter_map(|change| match change {
        Change::Put { row: RECEIVED, .. } | Change::Create { row: RECEIVED, .. } => Some(true),
        Change::Delete { row: RECEIVED } => Some(false),
        _ => None,
    });
    logged.last().unwrap_or_else(|| {
        let rows = engine.load(replica.group, &Query::Row(Blob::new(RECEIVED)));
        replica.stored.is_some() && rows.is_ok_and(|rows| !rows.is_empty())
    })
}

/// Lists the part that the engine has. Damage there ends only this part of the listing.
pub(super) fn list_rows(group: GroupId, engine: &Engine, listing: &mut Listing) -> io::Result<()> {
    let mut after: Option<Blob> = None;
    loop {
        let read = |view| engine.read_view(&view, group, after.as_deref(), PAGE_BYTES);
        let rows = match engine.view(group).and_then(read) {
            Ok((rows, _)) => rows,
            Err(error) => {
                let heading =
                    format_args!("further rows of shard {} cannot be read: {error}", group.0);
                return listing.add_text(heading, "");
            }
        };
        let Some(last) = rows.last() else { return Ok(()) };
        after = Some(last.name.clone());
        let mut changes = Changes::default();
        rows.iter().for_each(|it| changes.push(Change::Put { row: &it.name, value: &it.value }));
        listing.add_changes(format_args!("rows of shard {}", group.0), changes.encoded())?;
    }
}
