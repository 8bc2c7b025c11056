//! Reading ahead for a script that goes through the pages of a `SCAN`.
//!
//! Each page would cost two more runs from the top, one for its names and one for their read. A script
//! could then seldom end within its time, and never within a reservation. So once it goes on to a second
//! page, the names of several are fetched together, and their replies are [guessed](super::read_ahead).

use tallyport_model::{
    Blob, Slot,
    key_scan::{Cursor, KeyScan, Scope},
    step::{Kind, Output},
};

use crate::{
    limits::{MAX_SCAN_COUNT, scan_ahead::REACH},
    plan::scripts::continues_scan,
    reply::ReplyFormat,
};

/// What to scan in place of `wanted`, of which none of these scans has any part, and how many of its
/// names were wanted.
pub fn widen(wanted: Scope, known: &[(Scope, KeyScan)]) -> Option<(Scope, u32)> {
    let Scope::Names { from, count } = wanted else { return None };
    let was_tried = |it: &Scope| matches!(*it, Scope::Names { from: other, .. } if other == from);
    if !continues_scan(wanted, known) || known.iter().any(|(scope, _)| was_tried(scope)) {
        return None;
    }
    let names: usize = known.iter().map(|(_, scan)| scan.names.len()).sum();
    let most = (REACH * names).min(MAX_SCAN_COUNT as usize) as u32;
    (most > count).then_some((Scope::Names { from, count: most }, count))
}

/// The result of a scan, if it is one of these or begins within one that has run ahead.
pub fn find(wanted: Scope, known: &[(Scope, KeyScan)]) -> Option<KeyScan> {
    known.iter().find_map(|(scope, scan)| match (*scope, wanted) {
        _ if *scope == wanted => Some(scan.clone()),
        (Scope::Names { from: first, count: most }, Scope::Names { from, count })
            if count < most
                && first <= from
                && scan.next.is_none_or(|next| from < next)
                && continues_scan(*scope, known) =>
        {
            Some(page_of(scan, from, count))
        }
        _ => None,
    })
}

/// The names must be in the order of their cursors.
fn page_of(scan: &KeyScan, from: Cursor, count: u32) -> KeyScan {
    let names = &scan.names[scan.names.partition_point(|name| cursor_of(name) < from)..];
    // Keys that share a cursor come together.
    let last = names.iter().take(count as usize).next_back().map(cursor_of);
    let (names, rest) = names.split_at(names.partition_point(|name| Some(cursor_of(name)) <= last));
    let next = rest.first().map(cursor_of).or(scan.next);
    // A shard may be named by any of its slots, so the one beyond each end of the page may lie in it too.
    let shards_up_to = |at: Cursor| scan.shards.partition_point(|&(slot, _)| slot <= at.slot());
    let first = shards_up_to(from).saturating_sub(1);
    let end = scan.shards.len().min(next.map_or(usize::MAX, |next| shards_up_to(next) + 1));
    KeyScan { names: names.to_vec(), others: 0, next, shards: scan.shards[first..end].to_vec() }
}

fn cursor_of(name: &Blob) -> Cursor {
    Cursor::of(Slot::of(name), name)
}

/// Likely outputs for a page of a `SCAN`, if the names of the next are known too. Every name is taken to
/// be that of a string, and no key to be new.
pub fn guess_outputs(format: &ReplyFormat, known: &[(Scope, KeyScan)]) -> Option<Vec<Output>> {
    let ReplyFormat::Listing(listing) = format else { return None };
    let from = Cursor(listing.next.filter(|&next| next != 0)?);
    find(Scope::Names { from, count: 1 }, known)?;
    let mut outputs = vec![Output::Integer(Kind::String as i64); listing.names.len()];
    outputs.resize(outputs.len() + listing.shards, Output::Fields(Default::default()));
    Some(outputs)
}
