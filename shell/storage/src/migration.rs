//! Brings a directory that an earlier release wrote up to today's format, as it is opened.
//!
//! To change how something is stored, give the last of [`STEPS`] a [`Conversion`], or add a step if
//! the format has been released since.
//!
//! Nothing is converted in place. A migration writes a new log and a new engine in a draft folder,
//! where the engine shares its tables with the old one by hard links. It commits by writing the new
//! format's number in the identity, and then puts the draft's files in place of the old ones. After a
//! crash before that commit, the old release can still open the directory, and this one begins again.
//! After a crash that follows it, the old release refuses the directory, and this one finishes.

mod draft;
mod format_7;

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use bytes::Bytes;
use tallyport_model::{GroupId, codec::Malformed};

use crate::{
    Config, OpenError,
    config::Access,
    directory::{Directory, FORMAT},
    engine::Converted,
    fs_util,
    layout::MIGRATION,
    log,
    notifier::Notifier,
    space::Space,
};

/// Each released format, oldest first, with what turns it into the next. A format that only lacks
/// some rows, files or variants of the next needs no conversion.
const STEPS: [(u32, Option<Conversion>); 4] =
    [(7, Some(format_7::CONVERSION)), (10, None), (11, None), (12, None)];

/// Turns the bytes of one format into those of the next. Each replica converts its own copy, at any
/// place in the log, so the result must depend on nothing but the arguments.
struct Conversion {
    record: fn(Record, &[u8]) -> Result<Vec<u8>, Malformed>,
    /// Converts a row's value, given its name, in the engine and in log entries alike.
    row: ConvertRow,
    /// Converts the term of a log entry.
    term: fn(u64) -> u64,
    /// Only the rows of a shard whose names start with one of these are converted. All of the shard
    /// map's rows are.
    prefixes: &'static [&'static [u8]],
    /// Says why a shard cannot be converted, if it cannot. It is given the rows of the shard's
    /// transaction records and settings, as they are at the end of the log, before any conversion.
    obstacle: fn(&Rows) -> Result<Option<&'static str>, Malformed>,
}

type ConvertRow = fn(GroupId, &[u8], &[u8]) -> Result<Converted, Malformed>;
type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// What is stored besides rows.
#[derive(Clone, Copy)]
enum Record {
    /// The node's record, which holds its copy of the shard map.
    Node,
    /// A replica's [`Header`](crate::log::Header) in the log.
    Header,
    /// A replica's [`Applied`](tallyport_model::disk::Applied) in the engine.
    Applied,
}

/// Opens the directory, and migrates it if it is in an earlier format.
pub(crate) fn open(config: &Config) -> Result<Directory, OpenError> {
    let is_known = |format| format == FORMAT || STEPS.iter().any(|step| step.0 == format);
    let mut directory = Directory::open(&config.dir, is_known)?;
    // mutant: migration_finished
    finish(config, &directory)?;
    let found = directory.format();
    if found == FORMAT {
        return Ok(directory);
    }
    let (dir, steps) = (config.dir.display(), STEPS.iter().filter(|step| step.0 >= found));
    tracing::info!("migrating {dir} from format {found}");
    let conversions: Vec<_> = steps.filter_map(|step| step.1.as_ref()).collect();
    if !conversions.is_empty() {
        let folder = draft_of(config, &directory, FORMAT);
        draft::write(config, &directory, &folder, &conversions)
            .inspect_err(|_| _ = fs::remove_dir_all(&folder))?;
    }
    directory.set_format(FORMAT)?;
    finish(config, &directory)?;
    tracing::info!("migrated {dir} to format {FORMAT}");
    Ok(directory)
}

/// The node's record in a directory that has yet to be migrated, which is only read.
pub fn unmigrated_record(config: &Config) -> Result<Option<Bytes>, OpenError> {
    let needs_no_conversion = |format| STEPS.iter().any(|it| it.0 == format && it.1.is_none());
    let directory = Directory::open(&config.dir, needs_no_conversion)?;
    let notifier = Arc::new(Notifier::new(config, Box::new(|_, _| {})));
    let space = Arc::new(Space::new(config, notifier.clone()));
    let files = log::Files::new(config, space, notifier, Access::ReadOnly);
    Ok(log::recover(config, &directory, files)?.2)
}

/// Installs the draft of the directory's own format, which has been committed, and deletes any other.
fn finish(config: &Config, directory: &Directory) -> Result<(), OpenError> {
    let committed = draft_of(config, directory, directory.format());
    if fs::exists(&committed)? {
        draft::install(&committed, &config.dir)?;
    }
    for leftover in fs_util::list(&config.dir, |name| name.starts_with(MIGRATION))? {
        fs::remove_dir_all(&leftover).map_err(fs_util::at(&leftover))?;
    }
    Ok(())
}

/// The name has the node's, so that a new node in the same directory never takes it for its own.
fn draft_of(config: &Config, directory: &Directory, format: u32) -> PathBuf {
    config.dir.join(format!("{MIGRATION}{:x}-to-{format}", directory.node().0))
}
