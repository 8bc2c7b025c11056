//! Makes transaction IDs, and keeps a file of what was promised about each: about 12 bytes apiece.
//!
//! The record lives outside the cluster, so that a cluster that loses a commit cannot lose the evidence
//! with it. It is flushed each second, and a generator that is killed leaves a usable beginning.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{BufReader, BufWriter, Write},
    path::{Path, PathBuf},
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::{args::Options, dataset::Dataset, tag::Tag, wire::Word};

/// Room for an ID and the serial numbers of the largest bundle.
const MAX_ENTRY_BYTES: usize = 128;

/// An ID in short. Its [`Series`] spells it out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Id {
    near: Tag,
    millis: u64,
    nth: u64,
}

/// The IDs of one generator. Its threads share them, so one may record an ID that another made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Series {
    run: u64,
    salt: u64,
    began_unix_millis: u64,
    plain: bool,
}

/// The serial numbers that a purchase read back, each with its product.
pub type Serials = SmallVec<[(u32, u32); 2]>;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Committed(Id, Serials),
    /// The generator gave up without learning the outcome.
    InDoubt(Id),
    SoldOut {
        product: u32,
    },
    /// Every copy was answered with an error that means "no effect". Only a sample is recorded.
    Refused(Id),
    /// The generator is about to ask for this item to be listed.
    Listed {
        item: u32,
    },
    /// A sale was acknowledged, whose event has this mark.
    Sold {
        mark: u64,
    },
}

impl Series {
    pub fn draw(run: u64, plain: bool) -> Result<Series> {
        let began_unix_millis = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        // Not from the seed: a run that repeats another's traffic must not repeat its IDs.
        Ok(Series { run, salt: rand::random(), began_unix_millis, plain })
    }

    /// `{tag}` and a UUIDv7, or else a plain UUIDv4.
    pub fn spell(&self, id: Id) -> Word {
        let noise = xxh3_128_with_seed(&id.nth.to_le_bytes(), self.salt).to_le_bytes();
        let (mut word, uuid) = if self.plain {
            (Word::new(), uuid::Builder::from_random_bytes(noise))
        } else {
            let noise = noise.first_chunk().expect("16 bytes hold 10");
            let millis = self.began_unix_millis + id.millis;
            (id.near.braced(), uuid::Builder::from_unix_timestamp_millis(millis, noise))
        };
        let mut text = uuid::Uuid::encode_buffer();
        word.extend_from_slice(uuid.into_uuid().hyphenated().encode_lower(&mut text).as_bytes());
        word
    }
}

pub fn directory(dataset: &Dataset, options: &Options) -> PathBuf {
    let root = options.record.clone().unwrap_or(std::env::temp_dir().join("tallyport-workload"));
    root.join(format!("{}-{:016x}", dataset.workload, dataset.identity))
}

pub struct Recorder {
    series: Series,
    began: Instant,
    last: u64,
    step: u64,
    file: BufWriter<File>,
}

impl Recorder {
    /// The record of one of `threads`, which makes every `threads`-th ID of the series.
    pub fn create(
        directory: &Path,
        series: Series,
        thread: usize,
        threads: usize,
    ) -> Result<Recorder> {
        let path = directory.join(format!("{:016x}-{:016x}-{thread}", series.run, series.salt));
        let file =
            fs::create_dir_all(directory).and_then(|()| File::create_new(&path)).with_context(
                || format!("cannot create {}; choose another --record", path.display()),
            )?;
        let mut file = BufWriter::with_capacity(256 << 10, file);
        postcard::to_io(&series, &mut file)?;
        Ok(Recorder {
            series,
            began: Instant::now(),
            last: thread as u64,
            step: threads as u64,
            file,
        })
    }

    pub fn new_id(&mut self, near: Tag) -> (Id, Word) {
        self.last += self.step;
        let id = Id { near, millis: self.began.elapsed().as_millis() as u64, nth: self.last };
        (id, self.series.spell(id))
    }

    pub fn spell(&self, id: Id) -> Word {
        self.series.spell(id)
    }

    pub fn note(&mut self, entry: &Entry) -> Result<()> {
        let mut bytes = [0; MAX_ENTRY_BYTES];
        let bytes = postcard::to_slice(entry, &mut bytes)?;
        self.file.write_all(bytes).context("cannot record an ID")
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.flush().context("cannot record IDs")
    }
}

/// One thread's record, read from the start.
pub struct Record {
    pub series: Series,
    file: BufReader<File>,
}

impl Record {
    pub fn all_in(directory: &Path) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        if directory.exists() {
            for entry in fs::read_dir(directory)? {
                let mut file = BufReader::new(File::open(entry?.path())?);
                records.extend(read(&mut file).map(|series| Record { series, file }));
            }
        }
        Ok(records)
    }

    pub fn run(&self) -> u64 {
        self.series.run
    }
}

/// The entries of all the records, one from each in turn. Those of a run then come roughly in the
/// order of their time, so that a node finds neighbouring receipts together.
pub fn interleave(records: Vec<Record>) -> impl Iterator<Item = (Series, Entry)> + Send {
    let mut records = VecDeque::from(records);
    std::iter::from_fn(move || {
        loop {
            let mut record = records.pop_front()?;
            if let Some(entry) = record.next() {
                let series = record.series;
                records.push_back(record);
                return Some((series, entry));
            }
        }
    })
}

impl Iterator for Record {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        read(&mut self.file)
    }
}

fn read<T: DeserializeOwned>(file: &mut BufReader<File>) -> Option<T> {
    postcard::from_io((file, &mut [])).ok().map(|(value, _)| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_cut_short_still_spells_the_ids_before_the_cut() {
        let directory = tempfile::tempdir().unwrap();
        let mut recorder =
            Recorder::create(directory.path(), Series::draw(7, false).unwrap(), 0, 1).unwrap();
        let (first, word) = recorder.new_id(Tag::new(b'p', 12));
        let (second, _) = recorder.new_id(Tag::new(b'p', 13));
        let entry = Entry::Committed(first, Serials::from_slice(&[(199, u32::MAX); 8]));
        recorder.note(&entry).unwrap();
        recorder.note(&Entry::InDoubt(second)).unwrap();
        recorder.flush().unwrap();
        let file = recorder.file.get_ref();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();

        let record = Record::all_in(directory.path()).unwrap().pop().unwrap();
        assert_eq!(record.series.spell(first), word);
        let uuid = uuid::Uuid::try_parse_ascii(word.strip_prefix(b"{p12}").unwrap()).unwrap();
        assert_eq!(uuid.get_version_num(), 7);
        assert_eq!(record.collect::<Vec<_>>(), [entry]);
    }
}
