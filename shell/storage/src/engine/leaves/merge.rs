//! How RocksDB merges a leaf's changes, as it flushes, compacts and reads.
//!
//! Only then is a leaf's size known, so this is also where the [tidier](super::tidy) gets its work.

use std::sync::Arc;

use rocksdb::{AsRawPtr, MergeOperands, Options};
use smallvec::SmallVec;
use tallyport_model::rows::packed::{self, Entry};

use super::{WHOLE, is_too_large, split_key, tidy::Untidy};
use crate::limits::leaves_merge::MOST_OPERANDS;

type Entries<'a> = SmallVec<[Entry<'a>; 32]>;

/// Sets up the family of leaves.
pub fn configure(options: &mut Options, untidy: &Arc<Untidy>) {
    let (for_leaves, for_changes) = (untidy.clone(), untidy.clone());
    options.set_merge_operator(
        "tallyport.leaves",
        move |key: &[u8], leaf: Option<&[u8]>, operands: &MergeOperands| {
            into_leaf(key, leaf.unwrap_or_default(), operands, &for_leaves)
        },
        move |key: &[u8], _: Option<&[u8]>, operands: &MergeOperands| {
            into_operand(key, operands, &for_changes)
        },
    );
    drop_empty_values(options);
}

/// The library's own kind of filter would read every large value at every compaction.
#[expect(unsafe_code, reason = "only C++ can tell a compaction to leave blob files alone")]
fn drop_empty_values(options: &mut Options) {
    unsafe extern "C" {
        fn tallyport_drop_empty_values(options: *mut librocksdb_sys::rocksdb_options_t);
    }
    // SAFETY: the options are borrowed for the call, which points them at a filter that is never freed.
    unsafe { tallyport_drop_empty_values(options.as_raw_ptr()) }
}

/// RocksDB takes `None` for damage.
fn into_leaf(
    key: &[u8],
    leaf: &[u8],
    operands: &MergeOperands,
    untidy: &Untidy,
) -> Option<Vec<u8>> {
    let mut merged = Vec::with_capacity(leaf.len() + size(operands));
    packed::apply(leaf, net(operands)?, &mut merged).ok()?;
    if merged.is_empty() && split_key(key).ok()?.1 == [WHOLE] {
        untidy.note_emptied(key);
    } else if merged.is_empty() || operands.len() > MOST_OPERANDS || is_too_large(&merged) {
        untidy.add(key);
    }
    Some(merged)
}

fn into_operand(key: &[u8], operands: &MergeOperands, untidy: &Untidy) -> Option<Vec<u8>> {
    let mut merged = Vec::with_capacity(size(operands));
    // mutant: operand_keeps_deletions
    net(operands)?.into_iter().for_each(|entry| packed::put(entry, &mut merged));
    if is_too_large(&merged) {
        untidy.add(key);
    }
    Some(merged)
}

fn size(operands: &MergeOperands) -> usize {
    operands.iter().map(<[u8]>::len).sum()
}

/// The last change to each field, in order.
fn net(operands: &MergeOperands) -> Option<Entries<'_>> {
    let mut entries = Entries::new();
    for entry in operands.iter().flat_map(packed::entries) {
        entries.push(entry.ok()?);
    }
    if operands.len() > 1 {
        entries.sort_by(|a, b| packed::order(a.0, b.0));
        entries.dedup_by(|later, earlier| {
            let is_same = packed::order(later.0, earlier.0).is_eq();
            is_same.then(|| *earlier = *later).is_some()
        });
    }
    Some(entries)
}
