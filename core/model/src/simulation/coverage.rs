//! Coverage marks on rare paths, so that a simulation can show that it reached them.

use std::{cell::RefCell, collections::BTreeMap};

thread_local! {
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Notes that a rare path was taken. It has no effect on what happens next.
#[cold]
pub fn reached(path: &'static str) {
    REACHED.with_borrow_mut(|counts| *counts.entry(path).or_default() += 1);
}

/// How often this thread took each path since it last asked.
pub fn take() -> BTreeMap<&'static str, u64> {
    REACHED.take()
}
