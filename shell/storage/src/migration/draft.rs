//! Writes a converted log and engine beside the old ones, and later puts them in their place.

use std::{fs, io, path::Path, sync::Arc};

use bytes::Bytes;
use tallyport_model::{
    GroupId,
    codec::{self, Malformed},
    disk::{Applied, Entry, EntryKind},
    rows::{Change, Changes, Query, compact, names::Prefix},
};

use super::{Conversion, Converted, Record, Rows};
use crate::{
    Config, OpenError,
    config::Access,
    directory::Directory,
    engine::Engine,
    error::DiskError,
    fs_util::{self, at},
    layout::{ENGINE, LOG},
    log::{self, Files, Header, Log},
    notifier::Notifier,
    space::{self, Space},
};

/// What the names of a shard's transaction records and settings start with.
const LEDGER: &[u8] = &[Prefix::Ledger as u8];

/// Fills `folder`, durably. The old files must pass the checks of any start, and are only read.
pub(super) fn write(
    config: &Config,
    directory: &Directory,
    folder: &Path,
    conversions: &[&Conversion],
) -> Result<(), OpenError> {
    let config = &config.fitted_to(space::capacity(&config.dir)?);
    let notifier = Arc::new(Notifier::new(config, Box::new(|_, _| {})));
    let space = Arc::new(Space::new(config, notifier.clone()));
    // Nothing could make room meanwhile, so a full disk is an error.
    space.check();
    space.stop_waiting();
    let files = |access| Files::new(config, space.clone(), notifier.clone(), access);
    let chain = Chain(conversions);

    let header = |bytes: &[u8]| codec::decode(&chain.record(Record::Header, bytes)?);
    let (log, writer, node) =
        log::recover_with(config, directory, files(Access::ReadOnly), &header)?;
    // This also mends the name of the manifest, if need be.
    let old = Engine::open(config, directory, space.clone(), Access::ReadOnly)?;
    for (&group, header) in writer.headers().range(..GroupId::MAP) {
        let rows = ledger_at_end(&old, &log, group, header, &chain)?;
        if let Some(advice) = chain.obstacle(&rows).map_err(OpenError::Foreign)? {
            return Err(OpenError::Unmigratable { found: directory.format(), advice });
        }
    }
    drop(old);

    share_tables(&config.dir.join(ENGINE), &folder.join(ENGINE))?;
    let in_folder = Config { dir: folder.into(), ..config.clone() };
    let engine = Engine::open(&in_folder, directory, space.clone(), Access::ReadWrite)?;
    for &group in writer.headers().keys() {
        for prefix in chain.prefixes(group) {
            engine.convert_rows(group, prefix, |name, value| chain.row(group, name, value))?;
        }
    }
    engine.convert_applied(|bytes| chain.record(Record::Applied, bytes))?;
    engine.flush()?;
    drop(engine);

    let node = node.map(|it| chain.record(Record::Node, &it).map(Bytes::from)).transpose();
    let replicas = writer.headers().iter().map(|(&group, header)| {
        let entries = entries_after(&log, group, header, 0)?.into_iter();
        let entries = entries.map(|entry| chain.entry(group, entry)).collect::<Result<_, _>>()?;
        Ok((group, header.record.clone(), header.trimmed, entries))
    });
    let (path, end) = (folder.join(LOG), (directory.secret(), writer.sync_seq()));
    let node = node.map_err(OpenError::Foreign)?;
    log::create(config, &path, files(Access::ReadWrite), end, node, replicas)?;
    [&folder.join(ENGINE), folder].into_iter().try_for_each(fs_util::sync_directory)?;
    Ok(())
}

/// Replaces the files of the log and the engine in `dir`. It can be repeated until the draft has lost its
/// name. The folders themselves stay, since a new one would make the node seem to have been copied.
pub(super) fn install(folder: &Path, dir: &Path) -> io::Result<()> {
    for store in [LOG, ENGINE] {
        let (from, to) = (folder.join(store), dir.join(store));
        for old in fs_util::list(&to, |name| !to.join(name).is_dir())? {
            fs::remove_file(&old).map_err(at(&old))?;
        }
        for new in fs_util::list(&from, |_| true)? {
            fs::hard_link(&new, to.join(new.file_name().expect("it was listed")))
                .map_err(at(&new))?;
        }
        fs_util::sync_directory(&to)?;
    }
    fs::rename(folder, folder.with_extension("installed"))?;
    fs_util::sync_directory(dir)
}

/// Copies an engine. RocksDB never changes a table or a blob file, so those are only linked.
fn share_tables(from: &Path, to: &Path) -> io::Result<()> {
    fs_util::create_durably(to)?;
    for file in fs_util::list(from, |name| !from.join(name).is_dir())? {
        let copy = to.join(file.file_name().expect("it was listed"));
        if file.extension().is_some_and(|it| it == "sst" || it == "blob") {
            fs::hard_link(&file, copy).map_err(at(&file))?;
        } else {
            fs_util::write_durably(&copy, &fs::read(&file).map_err(at(&file))?)?;
        }
    }
    Ok(())
}

fn entries_after(
    log: &Log,
    group: GroupId,
    header: &Header,
    index: u64,
) -> Result<Vec<Entry>, DiskError> {
    let Some(held) = &header.entries else { return Ok(Vec::new()) };
    log.fetch(group, (index + 1).max(*held.start())..=*held.end(), usize::MAX)
}

/// A shard's transaction records and settings, as they would be if all of its log were applied.
fn ledger_at_end(
    engine: &Engine,
    log: &Log,
    group: GroupId,
    header: &Header,
    chain: &Chain,
) -> Result<Rows, DiskError> {
    let stored = engine.load(group, &Query::Prefix(LEDGER.into()))?.into_iter();
    let mut rows: Rows = stored.map(|row| (row.name.to_vec(), row.value.to_vec())).collect();
    let applied = engine.encoded_applied(group)?;
    let decode = |bytes: Vec<u8>| codec::decode::<Applied>(&chain.record(Record::Applied, &bytes)?);
    let applied = applied.map(decode).transpose()?.filter(|it| it.replica == header.record.replica);
    let entries = entries_after(log, group, header, applied.map_or(0, |it| it.position.index))?;
    for entry in entries.iter().filter(|entry| entry.kind == EntryKind::Rows) {
        for change in Changes::decode(&compact::expand(&entry.body)) {
            match change? {
                Change::Put { row, value } | Change::Create { row, value } => {
                    rows.extend(row.starts_with(LEDGER).then(|| (row.into(), value.into())));
                }
                Change::Delete { row } => drop(rows.remove(row)),
                Change::DeleteAll { prefix } => rows.retain(|name, _| !name.starts_with(prefix)),
            }
        }
    }
    Ok(rows)
}

/// Conversions that are applied one after another.
struct Chain<'a>(&'a [&'a Conversion]);

impl Chain<'_> {
    fn record(&self, kind: Record, bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
        self.0.iter().try_fold(bytes.to_vec(), |bytes, step| (step.record)(kind, &bytes))
    }

    /// No prefix starts with another, so that no row is converted twice.
    fn prefixes(&self, group: GroupId) -> Vec<&'static [u8]> {
        let mut all: Vec<_> =
            self.0.iter().flat_map(|step| step.prefixes(group)).copied().collect();
        all.sort_unstable();
        all.dedup_by(|later, earlier| later.starts_with(earlier));
        all
    }

    fn row(&self, group: GroupId, name: &[u8], value: &[u8]) -> Result<Converted, Malformed> {
        let mut converted = None;
        for step in self.0.iter().filter(|step| step.covers(group, name)) {
            let value = converted.as_deref().unwrap_or(value);
            match (step.row)(group, name, value).map_err(|error| error.in_row(name))? {
                Converted::Same => {}
                Converted::Value(new) => converted = Some(new),
                Converted::Gone => return Ok(Converted::Gone),
            }
        }
        Ok(converted.map_or(Converted::Same, Converted::Value))
    }

    fn entry(&self, group: GroupId, mut entry: Entry) -> Result<Entry, DiskError> {
        entry.position.term = self.0.iter().fold(entry.position.term, |it, step| (step.term)(it));
        if entry.kind != EntryKind::Rows {
            return Ok(entry);
        }
        let mut body = Changes::default();
        for change in Changes::decode(&compact::expand(&entry.body)) {
            let change = change?;
            let converted = match change {
                Change::Put { row, value } | Change::Create { row, value } => {
                    self.row(group, row, value)?
                }
                // A value that is not there does not decode, but only the name counts.
                Change::Delete { row } => match self.row(group, row, &[]) {
                    Ok(Converted::Gone) => Converted::Gone,
                    _ => Converted::Same,
                },
                Change::DeleteAll { .. } => Converted::Same,
            };
            match (change, &converted) {
                (_, Converted::Gone) => {}
                (Change::Put { row, .. }, Converted::Value(value)) => {
                    body.push(Change::Put { row, value });
                }
                (Change::Create { row, .. }, Converted::Value(value)) => {
                    body.push(Change::Create { row, value });
                }
                _ => body.push(change),
            }
        }
        let body = body.take();
        let is_plain = body.len() <= compact::MAX_PLAIN_BYTES.get();
        Ok(Entry { body: if is_plain { body } else { compact::compact(&body).into() }, ..entry })
    }

    /// Only the first conversion is asked, since the rows are in its format.
    fn obstacle(&self, rows: &Rows) -> Result<Option<&'static str>, Malformed> {
        self.0.first().map_or(Ok(None), |step| (step.obstacle)(rows))
    }
}

impl Conversion {
    fn prefixes(&self, group: GroupId) -> &'static [&'static [u8]] {
        if group == GroupId::MAP { &[&[]] } else { self.prefixes }
    }

    fn covers(&self, group: GroupId, name: &[u8]) -> bool {
        self.prefixes(group).iter().any(|prefix| name.starts_with(prefix))
    }
}
