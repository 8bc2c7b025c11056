//! Makes a directory whose log is damaged open again, with all that is provably good.
//!
//! Only an operator does this, to the last copy of some shards. Each replica keeps its rows, and the
//! entries that carry on from them up to the first that is lost. That may leave it older than what
//! it has acknowledged, so no evidence covers it, and it must ask its peers before it takes part.
//!
//! Sound entries after a lost one may build on it, so they are listed for the operator and not applied.
//! So is an [unfinished copy](unfinished_copy).

mod unfinished_copy;

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tallyport_model::{
    GroupId,
    disk::{Applied, Entry, Position, ReplicaRecord},
};

use self::unfinished_copy::Verdict;
use crate::{
    Config, OpenError,
    config::Access,
    directory,
    engine::Engine,
    fs_util,
    layout::{CONTENTS, ENGINE, LOG},
    listing::Listing,
    log::{self, Files, SurvivingState},
    migration,
    notifier::Notifier,
    space::Space,
};

const NEW_LOG: &str = "log.salvaged";

/// What [`salvage`] kept and what it lost.
#[derive(Debug)]
pub struct Salvaged {
    /// The directory as it was before. Nothing ever deletes it.
    pub original: PathBuf,
    /// The file that lists the sound writes which are not kept, if there are any. If it could not be
    /// written, a salvage of a copy of `original` lists the same.
    pub listing: io::Result<Option<PathBuf>>,
    /// The new shards that are left with only a split's copy, all of which is listed.
    pub unfinished_copies: Vec<GroupId>,
    /// Each replica, with how many entries at its log's end are known to be lost.
    pub replicas: Vec<(GroupId, u64)>,
    /// How many synced writes are missing from the log's end, or `None` if `WITNESS` cannot say.
    /// Nothing shows which replicas they were for.
    pub lost_writes: Option<u64>,
    /// Some replica's newest record is lost, and with it the count of its entries.
    pub has_lost_records: bool,
}

impl Salvaged {
    /// Whether the figures in `replicas` are known to cover every write that `WITNESS` has seen.
    pub fn is_accounted_for(&self) -> bool {
        self.lost_writes == Some(0) && !self.has_lost_records
    }
}

/// Replaces the directory's log with one that holds all that is intact, and keeps the original.
pub fn salvage(config: &Config) -> Result<Salvaged, OpenError> {
    let config = &Config { is_damaged: true, ..config.clone() };
    if directory::node_of(&config.dir).is_none() {
        return Err(OpenError::Damaged("there is no IDENTITY that can be read".into()));
    }
    let directory = migration::open(config)?;
    let notifier = Arc::new(Notifier::new(config, Box::new(|_, _| {})));
    let space = Arc::new(Space::new(config, notifier.clone()));
    let engine = Engine::open(config, &directory, space.clone(), Access::ReadOnly)?;
    let mut stored = engine.flushed()?;
    let mut surviving = log::scan(&config.dir.join(LOG), &directory.secret())?;
    let has_lost_records = !surviving.has_newest_records();
    let witnessed = directory.watermarks().sync_seq;
    let lost_writes = (witnessed > 0).then(|| witnessed.saturating_sub(surviving.sync_seq));
    let no_map = || OpenError::Damaged("the log has no copy of the shard map left".into());
    let node = surviving.node.take().ok_or_else(no_map)?;

    let mut replicas = Vec::new();
    for (group, header) in std::mem::take(&mut surviving.headers) {
        let last = header.entries.map_or(0, |entries| *entries.end());
        let rows = stored.remove(&group).filter(|rows| rows.replica == header.record.replica);
        replicas.push(Replica::from_log(group, header.record, last, rows, &surviving));
    }
    replicas.extend(stored.into_iter().map(|(group, rows)| Replica::from_rows(group, rows)));
    let losses = replicas.iter().map(|replica| (replica.group, replica.lost)).collect();
    let (mut stranded, mut unfinished_copies, mut stored_copies) =
        (Vec::new(), Vec::new(), Vec::new());
    let mut superseded = Vec::new();
    let may_have_lost = |it: &Replica| it.lost > 0 || has_lost_records || lost_writes != Some(0);
    for replica in replicas.iter().filter(|it| it.group != GroupId::MAP && may_have_lost(it)) {
        let (group, parent) = (replica.group, (config.parent_in)(&node, replica.group));
        let parent = replicas.iter().find(|it| Some(it.group) == parent && !may_have_lost(it));
        match unfinished_copy::judge(replica, parent, &engine, config) {
            Some(Verdict::Superseded) => superseded.push(group),
            Some(Verdict::Needed) => unfinished_copies.push(group),
            None => {}
        }
    }
    for replica in &mut replicas {
        let group = replica.group;
        if superseded.contains(&group) {
            replica.stranded.clear();
        }
        if unfinished_copies.contains(&group) {
            stored_copies.extend(replica.stored.map(|_| group));
            let unstored =
                replica.entries.iter().filter(|it| Some(it.position.index) > replica.stored);
            stranded.extend(unstored.map(|entry| (group, entry.clone())));
        }
        stranded.extend(replica.stranded.drain(..).map(|entry| (group, entry)));
        replica.record.verification.is_rolled_back |= may_have_lost(replica);
        replica.record.verification.is_salvaged = true;
    }

    // The sequence number must not go back. The planner would take the whole disk for old, while the replicas
    // that have lost entries are detected one by one.
    let sync_seq = surviving.sync_seq.max(witnessed);
    let (path, new_path) = (config.dir.join(LOG), config.dir.join(NEW_LOG));
    fs_util::if_found(fs::remove_dir_all(&new_path))?;
    // Nothing here would ever make room.
    space.stop_waiting();
    let files = Files::new(config, space, notifier, Access::ReadWrite);
    let logs = replicas.into_iter().map(|it| Ok((it.group, it.record, 0, it.entries)));
    log::create(config, &new_path, files, (directory.secret(), sync_seq), Some(node), logs)
        .map_err(|error| {
        _ = fs::remove_dir_all(&new_path);
        io::Error::other(format!("nothing has changed, since a second copy of the log could not be written; check that the disk has room ({error})"))
    })?;

    let original = keep_original(&config.dir)?;
    let list = |mut listing: Listing| {
        for &group in &stored_copies {
            unfinished_copy::list_rows(group, &engine, &mut listing)?;
        }
        for (group, entry) in stranded.iter().filter(|(group, _)| *group != GroupId::MAP) {
            listing.add(*group, entry)?;
        }
        listing.finish()
    };
    let listing = list(Listing::new(config, &original));
    fs_util::sync_directory(&original)?;
    renameat_with(CWD, &new_path, CWD, &path, RenameFlags::EXCHANGE).map_err(io::Error::from)?;
    fs_util::sync_directory(&config.dir)?;
    fs::remove_dir_all(new_path)?;
    Ok(Salvaged {
        original,
        listing,
        unfinished_copies,
        replicas: losses,
        lost_writes,
        has_lost_records,
    })
}

struct Replica {
    group: GroupId,
    record: ReplicaRecord,
    entries: Vec<Entry>,
    /// The last index that the engine has, if it has rows of this replica.
    stored: Option<u64>,
    lost: u64,
    /// Those of the lost entries that are sound.
    stranded: Vec<Entry>,
}

impl Replica {
    /// `last` is the index of the last entry that the log should have.
    fn from_log(
        group: GroupId,
        mut record: ReplicaRecord,
        last: u64,
        rows: Option<Applied>,
        surviving: &SurvivingState,
    ) -> Replica {
        let entry = |index| {
            let term = record.terms.iter().rfind(|run| run.index <= index)?.term;
            surviving.entries.get(&(group, Position { term, index })).cloned()
        };
        let entries_after =
            |start: Position| -> Vec<Entry> { (start.index + 1..=last).map_while(entry).collect() };
        let stored = rows.as_ref().map(|rows| rows.position.index);
        let mut start = record.terms.first().copied().unwrap_or_default();
        let mut entries = entries_after(start);
        // Entries that are lost do not matter if the rows hold their effects.
        if let Some(rows) = rows.filter(|it| it.position.index > start.index + entries.len() as u64)
        {
            (start, entries) = (rows.position, entries_after(rows.position));
            record.initial_voters.clear();
        }
        let end = start.index + entries.len() as u64;
        let stranded = (end + 1..=last).filter_map(entry).collect();
        record.terms.retain(|run| (start.index + 1..=end).contains(&run.index));
        record.terms.insert(0, start);
        record.verification.evidence = None;
        record.commit = record.commit.clamp(start.index, end);
        if record.term < start.term {
            (record.term, record.vote) = (start.term, None);
        }
        Replica { group, record, entries, stored, lost: last.saturating_sub(end), stranded }
    }

    /// Makes a replica from rows whose every record in the log is lost.
    fn from_rows(group: GroupId, Applied { replica, position, .. }: Applied) -> Replica {
        let (Position { term, index: commit }, terms) = (position, vec![position]);
        let record = ReplicaRecord {
            replica,
            term,
            vote: None,
            commit,
            terms,
            initial_voters: Vec::new(),
            verification: Default::default(),
        };
        Replica {
            group,
            record,
            entries: Vec::new(),
            stored: Some(commit),
            lost: 0,
            stranded: Vec::new(),
        }
    }
}

/// Makes a copy of the directory inside it. The large files are linked, so it takes no more space.
fn keep_original(dir: &Path) -> io::Result<PathBuf> {
    let copy = dir.join(format!("before-salvage.{:08x}", fs_util::random() as u32));
    fs_util::create_durably(&copy)?;
    for name in CONTENTS {
        let (from, to) = (dir.join(name), copy.join(name));
        if ![LOG, ENGINE].contains(&name) {
            fs_util::write_durably(&to, &fs::read(from)?)?;
            continue;
        }
        fs::create_dir(&to)?;
        for file in fs_util::list(&from, |name| name != "LOCK")? {
            fs::hard_link(&file, to.join(file.file_name().expect("it was listed")))?;
        }
        fs_util::sync_directory(&to)?;
    }
    fs_util::sync_directory(&copy)?;
    Ok(copy)
}
