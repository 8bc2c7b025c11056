//! `tallyport export`: a backup, as of one moment, as a line of JSON for each key. It needs no cluster.

mod fields;
mod lines;
mod output;
#[cfg(test)]
mod tests;

use std::{ffi::OsString, os::unix::ffi::OsStrExt, path::PathBuf, thread};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use tallyport_backup::replay::{Room, Source};
use tallyport_model::{
    Blob, GroupId, Slot,
    history::{Partition, Position},
};
use tallyport_redis::Pattern;

use self::{lines::Lines, output::Output};
use super::{
    crew::Crew,
    encryption::KeyFile,
    format_time,
    moment::{self, Until},
    patience::Patience,
    replay::Reader,
    restore,
    store::Store,
};
use crate::history::{ignore_closed_output, part};

/// A backup whose command was killed, or was of an earlier release, counts as growing for a day. If it grows after
/// that, the parts that begin in the next day are refused.
const ABANDONED_AFTER_MILLIS: i64 = 24 * 3_600_000;

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The directory or s3://BUCKET/PREFIX that `tallyport backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Export the keys as of this time in the feed, such as 2027-01-01T10:00:00Z, or just after the
    /// transaction with this cursor [default: the latest in the backup]
    #[arg(long, value_name = "TIME|CURSOR", value_parser = restore::until)]
    until: Option<Until>,
    /// Export only the keys like this, such as 'wallet:*'; may be repeated
    #[arg(long = "match", value_name = "PATTERN")]
    patterns: Vec<OsString>,
    /// Export only the Ith of N shares of the keys, counted from 0 or from 1. A backup that is still
    /// growing needs --until too
    #[arg(long, value_name = "I/N", value_parser = part)]
    part: Option<(u16, u16)>,
    /// Write a file in this directory [default: write to standard output]
    #[arg(long, value_name = "DIR")]
    to: Option<PathBuf>,
    /// Accept a backup that was taken while some shards were down, and lacks them
    #[arg(long)]
    allow_partial: bool,
    /// How many shards to read at once [default: one for each core, up to 8]
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    jobs: Option<u8>,
    /// Sort changes in about so much memory, and keep the rest in temporary files
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = crate::values::size)]
    buffer: ByteSize,
    #[command(flatten)]
    key_file: KeyFile,
}

/// Which keys are exported.
struct Choice {
    part: Partition,
    patterns: Vec<Pattern>,
}

impl Choice {
    fn has(&self, key: &[u8]) -> bool {
        (self.part.count == 1 || self.part.slots().contains(&Slot::of(key).0))
            && (self.patterns.is_empty() || self.patterns.iter().any(|it| it.matches(key)))
    }
}

pub fn export(args: ExportArgs) -> Result<()> {
    ignore_closed_output(write_keys(args))
}

fn write_keys(args: ExportArgs) -> Result<()> {
    let (index, count) = args.part.unwrap_or((0, 1));
    ensure!(count <= Slot::COUNT, "give --part at most {} shares", Slot::COUNT);
    let pattern = |it: &OsString| {
        Pattern::new(it.as_bytes()).ok().context("a --match is too long or too complex")
    };
    let choice = Choice {
        part: Partition { index: index % count, count },
        patterns: args.patterns.iter().map(pattern).collect::<Result<_>>()?,
    };
    let stdout = output::take_stdout()?;
    let refusal = || format!("nothing was exported from {}", args.from.display());
    let reader = open(&args, choice.part).with_context(refusal)?;
    if count > 1 && args.until.is_none() {
        refuse_if_growing(&reader).with_context(refusal)?;
    }
    let mut moment = moment::choose(&reader, args.until).with_context(refusal)?;
    if let Some(warning) = reader.manifest.warning() {
        eprintln!("{warning}");
        ensure!(
            args.allow_partial,
            "the backup is undamaged but PARTIAL; give --allow-partial to use it"
        );
    }
    moment.sources.retain(|it| reader.needs(it.shard.into()));

    let output = match &args.to {
        Some(directory) => Output::create(directory, choice.part)?,
        None => Output::to(stdout),
    };
    let stage = moment.stage("exported", reader.jobs);
    let (crew, memory) = (reader.crew(None, &stage), moment.share_of(args.buffer.0, reader.jobs));
    let write = |it: usize| write_shard(&moment.sources[it], &crew, memory, &choice, &output);
    let keys: u64 = stage.run(moment.sources.len(), "shards", write)?.into_iter().sum();
    drop(stage);
    let place = output.finish()?.map(|it| format!(" to {}", it.display())).unwrap_or_default();
    eprintln!("exported {keys} keys{place}, as of {}", format_time(moment.time));
    moment.edges.iter().for_each(|edges| eprintln!("{edges}"));

    let cursor = moment::cursor_after(&reader, moment.last);
    if cursor.past != 0 && reader.manifest.warning().is_none() {
        eprintln!(
            "if history is on, go on from there with: tallyport changes --after {}",
            cursor.to_text()
        );
    }
    Ok(())
}

/// Each part would take the latest moment at its own start, and together they could have half of a transaction.
fn refuse_if_growing(reader: &Reader) -> Result<()> {
    let [_, latest] = reader.checkpoints;
    let age = jiff::Timestamp::now().as_millisecond().saturating_sub(latest.time);
    // mutant: parts_share_a_moment
    ensure!(
        !reader.manifest.is_growing || age > ABANDONED_AFTER_MILLIS,
        "it is still growing, was not stopped cleanly or is an earlier release's, so give every \
         part the same --until; its latest moment is now --until {}",
        moment::cursor_after(reader, Position::end_of(latest.at)).to_text()
    );
    Ok(())
}

/// Opens the backup, for only those of its shards that have keys of this part.
fn open(args: &ExportArgs, part: Partition) -> Result<Reader> {
    let store = Store::open(args.from.clone())?.with_patience(Patience::new(false));
    let cores = || thread::available_parallelism().map_or(1, |it| it.get().min(8) as u8);
    let mut reader = Reader::open(args.key_file.unlock(store)?, args.jobs.unwrap_or_else(cores))?;
    let slots = reader.manifest.slots().as_of(reader.manifest.shards.len() as u16);
    reader.only =
        Some(part.slots().map(|it| slots.owner(Slot(it))).map(|GroupId(it)| it.into()).collect());
    Ok(reader)
}

/// Returns how many keys it wrote.
fn write_shard(
    source: &Source,
    crew: &Crew,
    memory: usize,
    choice: &Choice,
    output: &Output,
) -> Result<u64> {
    let room = Room::new(crew, memory);
    let (mut entries, mut lines) = (source.read(crew, &room)?, Lines::new(output));
    let mut last = None::<(Blob, bool)>;
    // The outcomes come after all the keys.
    while let Some(entry) = entries.take()?.filter(|it| !it.is_receipt()) {
        last.take_if(|(key, _)| *key != entry.name);
        if last.get_or_insert_with(|| (entry.name.clone(), choice.has(&entry.name))).1 {
            lines.add(entry)?;
        }
    }
    lines.finish()
}
