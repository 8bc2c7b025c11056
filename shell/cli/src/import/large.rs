//! Copying and comparing one large collection, a page at a time.
//!
//! Both walk over the differences between the two sides. A comparison stops at the first, and a copy
//! mends each, so a key that has changed a little is read again but hardly written.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use tallyport_client::redis::Value;

use super::{
    contents::{Expiry, Item, Kind, Side, command, is_misfit, parse, runs},
    small::Verdict,
    source::Reader,
    target::{BLOCK_WEIGHT, Target, weight},
};

const PAGE_ITEMS: usize = 800;
const PAGE_BYTES: usize = 1 << 20;

pub struct Large<'a, 'b> {
    pub source: &'a mut Reader<'b>,
    pub target: &'a mut Target,
    pub key: &'a [u8],
    pub kind: Kind,
    /// Whether to copy, and not only to compare.
    pub mends: bool,
    pub items_read: &'a AtomicUsize,
}

#[derive(Debug, thiserror::Error)]
#[error("the two sides differ")]
struct Difference;

impl Large<'_, '_> {
    pub fn run(mut self) -> Result<Verdict> {
        let result = self.walk();
        self.target.commit()?;
        let Err(error) = result else { return Ok(Verdict::Done(true)) };
        if !error.is::<Difference>() {
            return Ok(Verdict::Failed(error.downcast()?));
        }
        let (expiry, copy_expiry) = self.expiries()?;
        let has_ended = expiry.has_ended_like(copy_expiry, self.source.time()?);
        Ok(if has_ended { Verdict::Done(false) } else { Verdict::Differs })
    }

    fn walk(&mut self) -> Result<()> {
        let (key, kind) = (self.key, self.kind);
        if self.mends {
            self.target.imported.add(key);
        }
        let found =
            Kind::named(&self.target.read::<String>(command(("TYPE", key)))?).ok().flatten();
        let is_new = found != Some(kind);
        if is_new {
            self.mend(|target| target.delete(key))?;
        } else if self.mends && self.target.expiries(&[key])?[0] != Expiry::Never {
            // An old expiry must not take away the pages that have been passed.
            self.mend(|target| target.write(key, command(("PERSIST", key))))?;
        }
        self.target.commit()?;

        let size: Option<usize> = self.source.read(command(("MEMORY", "USAGE", key)))?;
        let count: usize = self.source.read(kind.count(key))?;
        let page = (PAGE_BYTES * count / size.unwrap_or(0).max(1)).clamp(1, PAGE_ITEMS);
        if kind == Kind::List {
            self.walk_list(page)?;
        } else {
            self.check_copied(page)?;
            self.target.commit()?;
            if self.target.read::<usize>(kind.count(key))?
                != self.source.read::<usize>(kind.count(key))?
            {
                self.add_missing(page, is_new)?;
            }
        }

        let (expiry, copy_expiry) = self.expiries()?;
        if expiry.is_within(self.source.expiry_tolerance(), copy_expiry) {
            return Ok(());
        }
        self.mend(|target| match expiry {
            Expiry::Gone => target.delete(key),
            Expiry::Never => target.write(key, command(("PERSIST", key))),
            Expiry::At(time) => target.write(key, command(("PEXPIREAT", key, time))),
        })
    }

    /// Notes a difference, which `write` would mend.
    fn mend(&mut self, write: impl FnOnce(&mut Target)) -> Result<()> {
        anyhow::ensure!(self.mends, Difference);
        write(self.target);
        self.target.commit_if_full()
    }

    fn add(&mut self, items: &[Item]) -> Result<()> {
        let (key, kind) = (self.key, self.kind);
        kind.check_sizes(items)?;
        runs(items, BLOCK_WEIGHT, |item| weight(key, item))
            .try_for_each(|run| self.mend(|target| target.add(key, kind, run)))
    }

    fn expiries(&mut self) -> Result<(Expiry, Expiry)> {
        self.target.commit()?;
        Ok((self.source.expiries(&[self.key])?[0], self.target.expiries(&[self.key])?[0]))
    }

    /// A copy that the list begins with is extended. Any other is made afresh.
    fn walk_list(&mut self, page: usize) -> Result<()> {
        let (key, kind) = (self.key, self.kind);
        let (mut start, copied) = (0, self.target.read::<usize>(kind.count(key))?);
        'pages: loop {
            let range =
                |start: usize, count: usize| command(("LRANGE", key, start, start + count - 1));
            let items = kind.items(self.source.reply_to(range(start, page))?)?;
            self.items_read.fetch_add(items.len(), Relaxed);
            for run in runs(&items, BLOCK_WEIGHT, |item| weight(key, item)) {
                let (old, new) = run.split_at(run.len().min(copied.saturating_sub(start)));
                if !old.is_empty()
                    && let copy = self.target.reply_to(range(start, old.len()))?
                    && (is_misfit(&copy) || kind.items(copy)? != old)
                {
                    break 'pages;
                }
                self.add(new)?;
                start += run.len();
            }
            if items.len() < page {
                break;
            }
        }
        if start >= copied {
            return Ok(());
        }
        self.mend(|target| target.delete(key))?;
        self.target.commit()?;
        self.walk_list(page)
    }

    fn add_missing(&mut self, page: usize, is_new: bool) -> Result<()> {
        let (key, kind) = (self.key, self.kind);
        let mut cursor = Some(0);
        while let Some(items) = scan(self.source, key, kind, &mut cursor, page)? {
            self.items_read.fetch_add(items.len(), Relaxed);
            for run in runs(&items, BLOCK_WEIGHT, |item| weight(key, item)) {
                let names: Vec<_> = run.iter().map(|(name, _)| name).collect();
                let lookup =
                    command((named_for(kind, ["HMGET", "SMISMEMBER", "ZMSCORE"]), key, names));
                let reply = (!is_new).then(|| self.target.reply_to(lookup)).transpose()?;
                let Some(reply) = reply.filter(|it| !is_misfit(it)) else {
                    self.add(run)?;
                    continue;
                };
                let mut missing = Vec::new();
                for (item, found) in run.iter().zip(parse::<Vec<Value>>(reply)?) {
                    if kind.second_part(found)?.as_ref() != Some(&item.1) {
                        missing.push(item.clone());
                    }
                }
                self.add(&missing)?;
            }
        }
        Ok(())
    }

    /// Looks each item of the copy up in Redis. That costs far less than a lookup on the cluster's disks.
    fn check_copied(&mut self, page: usize) -> Result<()> {
        let (key, kind) = (self.key, self.kind);
        let test = named_for(kind, ["HGET", "SISMEMBER", "ZSCORE"]);
        let remove = named_for(kind, ["HDEL", "SREM", "ZREM"]);
        let mut cursor = Some(0);
        while let Some(items) = scan(self.target, key, kind, &mut cursor, page)? {
            self.items_read.fetch_add(items.len(), Relaxed);
            let replies =
                self.source.read_each(items.iter().map(|(name, _)| command((test, key, name))))?;
            for ((name, copy), found) in items.into_iter().zip(replies) {
                match kind.second_part(found)? {
                    None => self.mend(|target| target.write(key, command((remove, key, name))))?,
                    Some(second) if second == copy => {}
                    Some(second) => self.add(&[(name, second)])?,
                }
            }
        }
        Ok(())
    }
}

/// Returns the next page of a hash, a set or a sorted set, unless the scan has ended.
fn scan(
    side: &mut impl Side,
    key: &[u8],
    kind: Kind,
    cursor: &mut Option<u64>,
    page: usize,
) -> Result<Option<Vec<Item>>> {
    let Some(from) = *cursor else { return Ok(None) };
    let name = named_for(kind, ["HSCAN", "SSCAN", "ZSCAN"]);
    let (next, items): (u64, Value) = side.read(command((name, key, from, "COUNT", page)))?;
    *cursor = (next != 0).then_some(next);
    kind.items(items).map(Some)
}

fn named_for(kind: Kind, [hash, set, sorted_set]: [&str; 3]) -> &str {
    match kind {
        Kind::Hash => hash,
        Kind::Set => set,
        Kind::SortedSet => sorted_set,
        Kind::String | Kind::List => unreachable!("its items have no names"),
    }
}
