//! The reply to `KEYS`, `SCAN` or `RANDOMKEY`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob,
    step::{Kind, Output},
};

use super::{cursor, integer, list, pairs};
use crate::{glob::Pattern, resp::Replies};

/// Its outputs are the kind of each of the names, and then each shard's other keys with their kinds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The keys that a scan proposed, and that fit the pattern.
    pub names: Vec<Blob>,
    pub shards: usize,
    pub pattern: Blob,
    /// The only kind that is wanted, if there is one.
    pub kind: Option<i64>,
    /// Only a scan has a cursor to give.
    pub next: Option<u32>,
}

impl Listing {
    pub fn reply(&self, outputs: &[Output], replies: &mut Replies) {
        match Pattern::new(&self.pattern) {
            Ok(pattern) => {
                let keys = self.kinds(outputs, |name| pattern.matches(name));
                reply(keys.into_iter(), self.kind, self.next, replies);
            }
            Err(error) => replies.error(error),
        }
    }

    pub fn reply_with_one(&self, seed: u64, outputs: &[Output], replies: &mut Replies) {
        let mut keys = self.kinds(outputs, |_| true);
        keys.retain(|_, kind| *kind != Kind::Missing as i64);
        match keys.keys().nth((seed % keys.len().max(1) as u64) as usize) {
            Some(name) => replies.bulk(name),
            None => replies.nil(),
        }
    }

    /// The kind of each proposed key, and of each other one that fits.
    fn kinds<'a>(
        &'a self,
        outputs: &'a [Output],
        fits: impl Fn(&[u8]) -> bool,
    ) -> BTreeMap<&'a [u8], i64> {
        let (kinds, created) = outputs.split_at(self.names.len());
        let created = created.iter().flat_map(pairs).filter(|(name, _)| fits(name));
        let created =
            created.filter_map(|(name, kind)| Some((name, tallyport_model::integer(kind)?)));
        let proposed = self.names.iter().map(|name| &**name).zip(kinds.iter().map(integer));
        proposed.chain(created).collect()
    }
}

/// Lists those of these keys that exist, or are of the wanted kind.
pub fn reply<'a>(
    keys: impl Iterator<Item = (&'a [u8], i64)>,
    wanted: Option<i64>,
    next: Option<u32>,
    replies: &mut Replies,
) {
    next.into_iter().for_each(|next| cursor(next, replies));
    let is_wanted = |kind| kind != Kind::Missing as i64 && wanted.is_none_or(|it| it == kind);
    list(keys.filter(|(_, kind)| is_wanted(*kind)).map(|(name, _)| name), replies);
}
