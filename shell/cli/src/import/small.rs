//! Copying and comparing keys that are read whole, many to a round trip. Each is written atomically.

use anyhow::Result;
use tallyport_client::redis::Value;
use tallyport_redis::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use super::{
    contents::{
        Expiry, Item, Key, Kind, Obstacle, Side, check_size, command, is_misfit, parse, runs,
    },
    source::Reader,
    target::{Target, weight},
};

/// A collection is large if Redis estimates it at more than this, since to read it whole would hold
/// up Redis's other clients.
const MAX_ESTIMATE: usize = 128 << 10;
/// So is one that turns out to weigh more than this.
const MAX_WEIGHT: usize = 2 << 20;
/// About this many bytes are read at once.
const READ_BYTES: usize = 1 << 20;

/// What a pass made of one key.
pub enum Verdict {
    /// It was copied, or was found to be equal. The flag says whether it exists.
    Done(bool),
    Differs,
    /// It is a collection that must be taken a page at a time.
    Large(Kind),
    Failed(Obstacle),
}

/// A key as Redis had it. One that has no items does not exist.
struct Entry<'a> {
    key: &'a [u8],
    kind: Kind,
    items: Vec<Item>,
    expiry: Expiry,
}

type Verdicts<'a> = Vec<(&'a [u8], Verdict)>;

pub fn copy<'a>(source: &mut Reader, target: &mut Target, keys: &'a [Key]) -> Result<Verdicts<'a>> {
    let verdicts = read(source, keys, |_, entries, verdicts| {
        for Entry { key, kind, items, expiry } in entries {
            if !items.is_empty() {
                target.imported.add(key);
            }
            if kind != Kind::String || items.is_empty() {
                target.delete(key);
            }
            target.add(key, kind, &items);
            if let Expiry::At(time) = expiry {
                target.write(key, command(("PEXPIREAT", key, time)));
            }
            target.commit_if_full()?;
            verdicts.push((key, Verdict::Done(expiry != Expiry::Gone)));
        }
        Ok(())
    })?;
    target.commit()?;
    Ok(verdicts)
}

pub fn compare<'a>(
    source: &mut Reader,
    target: &mut Target,
    keys: &'a [Key],
) -> Result<Verdicts<'a>> {
    read(source, keys, |source, entries, verdicts| {
        let wanted: Vec<_> = entries.iter().map(|entry| (entry.key, entry.kind)).collect();
        let (copies, now) = (fetch(target, &wanted)?, source.time()?);
        for (Entry { key, kind, items, expiry }, (copy, copy_expiry)) in
            entries.into_iter().zip(copies)
        {
            if expiry == Expiry::Gone && copy_expiry == Expiry::Gone {
                target.imported.remove(key);
            }
            let is_kept = expiry == Expiry::Gone && !target.imported.contains(key);
            let is_equal = is_kept
                || expiry.has_ended_like(copy_expiry, now)
                || expiry.is_within(source.expiry_tolerance(), copy_expiry)
                    && !is_misfit(&copy)
                    && kind.items(copy)? == items;
            verdicts.push((
                key,
                if is_equal { Verdict::Done(expiry != Expiry::Gone) } else { Verdict::Differs },
            ));
        }
        Ok(())
    })
}

/// Gives the small keys to `judge`, a few at a time, and judges the others itself.
fn read<'a>(
    source: &mut Reader,
    keys: &'a [Key],
    mut judge: impl FnMut(&mut Reader, Vec<Entry<'a>>, &mut Verdicts<'a>) -> Result<()>,
) -> Result<Verdicts<'a>> {
    let types = source.read_each(keys.iter().map(|key| command(("TYPE", key))))?;
    let sizes = source.read_each(keys.iter().map(|key| command(("MEMORY", "USAGE", key))))?;
    let (mut small, mut verdicts) = (Vec::new(), Vec::new());
    for ((key, name), size) in keys.iter().map(Vec::as_slice).zip(types).zip(sizes) {
        let size = parse::<Option<usize>>(size)?.unwrap_or(0);
        match classify(source, key, &parse::<String>(name)?, size) {
            Ok(None) if key.len() > MAX_KEY_BYTES => verdicts.push((key, Verdict::Done(false))),
            Ok(Some(kind)) if kind != Kind::String && size > MAX_ESTIMATE => {
                verdicts.push((key, Verdict::Large(kind)))
            }
            Ok(kind) => small.push(((key, kind.unwrap_or(Kind::String)), size)),
            Err(error) => verdicts.push((key, Verdict::Failed(error.downcast()?))),
        }
    }

    for run in runs(&small, READ_BYTES, |(_, size)| *size) {
        let wanted: Vec<_> = run.iter().map(|(wanted, _)| *wanted).collect();
        let mut entries = Vec::new();
        for (&(key, kind), (reply, expiry)) in wanted.iter().zip(fetch(source, &wanted)?) {
            match kind
                .items(reply)
                .and_then(|items| Ok(kind.check_sizes(&items).map(|()| items)?))
            {
                Ok(items) if items.is_empty() || expiry == Expiry::Gone => {
                    entries.push(Entry { key, kind, items: Vec::new(), expiry: Expiry::Gone });
                }
                Ok(items) if items.iter().map(|it| weight(key, it)).sum::<usize>() > MAX_WEIGHT => {
                    verdicts.push((key, Verdict::Large(kind)));
                }
                Ok(items) => entries.push(Entry { key, kind, items, expiry }),
                Err(error) => verdicts.push((key, Verdict::Failed(error.downcast()?))),
            }
        }
        judge(source, entries, &mut verdicts)?;
    }
    Ok(verdicts)
}

fn classify(source: &mut Reader, key: &[u8], type_name: &str, size: usize) -> Result<Option<Kind>> {
    let Some(kind) = Kind::named(type_name)? else { return Ok(None) };
    check_size("its name", key.len(), MAX_KEY_BYTES)?;
    if kind == Kind::String && size > MAX_VALUE_BYTES {
        check_size("its value", source.read(kind.count(key))?, MAX_VALUE_BYTES)?;
    }
    Ok(Some(kind))
}

fn fetch(side: &mut impl Side, wanted: &[(&[u8], Kind)]) -> Result<Vec<(Value, Expiry)>> {
    let contents = side.read_each(wanted.iter().map(|(key, kind)| kind.read_whole(key)))?;
    let keys: Vec<_> = wanted.iter().map(|(key, _)| *key).collect();
    Ok(contents.into_iter().zip(side.expiries(&keys)?).collect())
}
