//! A new shard that has lost the end of its split is a mere copy again.
//!
//! Part of a copy is no state that the parent ever had, so a recovery deletes it. The parent may have deleted
//! those keys already, so a salvage lists all of them. But the copy is behind a parent that still has them,
//! and would then list keys that have since been deleted.

use std::{cell::Cell, io};

use tallyport_model::{
    Blob, GroupId,
    disk::EntryKind,
    rows::{Change, Changes, Query, compact, names::Prefix},
};

use super::Replica;
use crate::{Config, engine::Engine, limits::unfinished_copy::PAGE_BYTES, listing::Listing};

/// The row in which a split counts the chunks received. It exists until the group becomes a shard.
const RECEIVED: &[u8] = &[Prefix::Ledger as u8, 33];

pub(super) enum Verdict {
    /// The parent has all of the copy's keys, as they are now.
    Superseded,
    /// It may be all that is left of some.
    Needed,
}

/// Judges the replica, if it is such a copy.
pub(super) fn judge(
    replica: &Replica,
    whole_parent: Option<&Replica>,
    engine: &Engine,
    config: &Config,
) -> Option<Verdict> {
    row(replica, RECEIVED, engine).ok()??;
    let is_superseded = |parent| {
        let is_readable = Cell::new(true);
        let read = |name: &[u8]| {
            row(parent, name, engine).inspect_err(|()| is_readable.set(false)).ok()?
        };
        (config.keeps_rows_of)(replica.group, &read) && is_readable.get()
    };
    Some(if whole_parent.is_some_and(is_superseded) {
        Verdict::Superseded
    } else {
        Verdict::Needed
    })
}

/// One of a replica's own records, as the entries that are kept leave it. It fails at damage in the engine.
fn row(replica: &Replica, name: &[u8], engine: &Engine) -> Result<Option<Blob>, ()> {
    let entries = replica.entries.iter().filter(|it| it.kind == EntryKind::Rows);
    let bodies = Vec::from_iter(entries.map(|entry| compact::expand(&entry.body)));
    let changes = bodies.iter().flat_map(|body| Changes::decode(body).map_while(Result::ok));
    let logged = changes.filter_map(|change| match change {
        Change::Put { row, value } | Change::Create { row, value } if row == name => {
            Some(Some(value))
        }
        Change::Delete { row } if row == name => Some(None),
        _ => None,
    });
    match logged.last() {
        Some(value) => Ok(value.map(Blob::new)),
        None if replica.stored.is_none() => Ok(None),
        None => {
            let rows = engine.load(replica.group, &Query::Row(Blob::new(name))).map_err(drop)?;
            Ok(rows.first().map(|it| Blob::new(&it.value)))
        }
    }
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
        let rows = rows.to_vec();
        let Some(last) = rows.last() else { return Ok(()) };
        after = Some(last.name.clone());
        let mut changes = Changes::default();
        rows.iter().for_each(|it| changes.push(Change::Put { row: &it.name, value: &it.value }));
        listing.add_changes(format_args!("rows of shard {}", group.0), changes.encoded())?;
    }
}
