//! A disk that has lost anything that it acknowledged says so. One that has not, opens.

use std::{fs, path::Path};

use tallyport_model::{
    disk::*,
    rows::{Change, Query},
};
use tallyport_storage::{OpenError, wipe};
use tempfile::TempDir;

use crate::rig::*;

/// A crash just after `writes` appends, with a witness that has seen none of them.
fn crashed_after(writes: u64) -> TempDir {
    let dir = scratch();
    let mut rig = Rig::open(dir.path());
    let witness = fs::read(dir.path().join("WITNESS")).unwrap();
    for index in 1..=writes {
        rig.append(1, Discard::Nothing, vec![entry(1, index, 40)]);
    }
    let image = rig.crash_image();
    fs::write(image.path().join("WITNESS"), witness).unwrap();
    image
}

fn closed_after(writes: u64) -> TempDir {
    let dir = crashed_after(writes);
    Rig::open(dir.path());
    dir
}

/// Edits the newest log file. `edit` is also told where this entry's body starts.
fn edit_log(dir: &Path, index: u64, edit: impl FnOnce(&mut Vec<u8>, usize)) {
    let path = files(dir, "raftlog").pop().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let at = memchr::memmem::find(&bytes, &entry(1, index, 40).body).unwrap();
    edit(&mut bytes, at);
    fs::write(path, bytes).unwrap();
}

fn refusal(dir: &Path) -> OpenError {
    Rig::try_open(&config(dir)).err().expect("a refusal")
}

fn assert_damaged(dir: &Path) {
    for _attempt in 0..2 {
        let refusal = refusal(dir);
        assert!(matches!(refusal, OpenError::Damaged(_)), "{refusal}");
    }
}

#[test]
fn a_torn_last_write_is_dropped() {
    let tears: [fn(&mut Vec<u8>, usize); 3] = [
        |bytes, at| bytes.truncate(at + 10),
        |bytes, at| bytes[at..].fill(0),
        |bytes, at| bytes[at..at + 10].fill(0),
    ];
    for tear in tears {
        let dir = crashed_after(3);
        edit_log(dir.path(), 3, tear);
        let mut rig = Rig::open(dir.path());
        assert_eq!(rig.recovered.replicas[0].last_index, Some(2));
        rig.append(1, Discard::Nothing, vec![entry(2, 3, 40)]);
    }
}

#[test]
fn a_bad_write_with_a_good_one_after_it_is_damage() {
    let dir = crashed_after(3);
    edit_log(dir.path(), 2, |bytes, at| bytes[at + 60] ^= 1);
    assert_damaged(dir.path());
}

#[test]
fn losing_a_witnessed_last_write_is_damage() {
    let dir = closed_after(3);
    edit_log(dir.path(), 3, |bytes, at| bytes.truncate(at));
    assert_damaged(dir.path());
}

#[test]
fn no_flipped_bit_in_the_log_goes_unnoticed() {
    let original = closed_after(2);
    let length = fs::read(&files(original.path(), "raftlog")[0]).unwrap().len();
    for at in (0..length).step_by(7) {
        let dir = scratch();
        copy(original.path(), dir.path()).unwrap();
        edit_log(dir.path(), 1, |bytes, _| bytes[at] ^= 1 << (at % 8));
        let fetch = Work::Fetch { fetch: 0, first: 1, last: 2, max_bytes: usize::MAX };
        match Rig::try_open(&config(dir.path())).map(|mut rig| rig.try_ask(1, fetch)) {
            Ok(Ok(Done::Fetched { entries, .. })) => {
                assert_eq!(entries, [entry(1, 1, 40), entry(1, 2, 40)], "byte {at}");
            }
            Ok(Err(_)) | Err(OpenError::Damaged(_)) => {}
            other => panic!("byte {at}: {other:?}"),
        }
    }
}

#[test]
fn a_missing_log_file_is_damage() {
    for missing in 0..3 {
        let dir = scratch();
        let mut rig = Rig::open(dir.path());
        for group in 0..3 {
            rig.append(group, Discard::Nothing, vec![entry(1, 1, 70 << 10)]);
        }
        drop(rig);
        fs::remove_file(&files(dir.path(), "raftlog")[missing]).unwrap();
        assert_damaged(dir.path());
    }
}

#[test]
fn a_flipped_bit_in_a_row_is_reported_when_it_is_read() {
    for (extension, size) in [("sst", 100), ("blob", 2000)] {
        let dir = scratch();
        let mut rig = Rig::open(dir.path());
        let value = &b"gold".repeat(size / 4);
        rig.append(1, Discard::Nothing, vec![]);
        rig.checkpoint(1, 1, vec![body([Change::Put { row: b"coins", value }])]);
        drop(rig);
        for path in files(dir.path(), extension) {
            let mut bytes = fs::read(&path).unwrap();
            memchr::memmem::find(&bytes, value).inspect(|&at| bytes[at] ^= 1);
            fs::write(path, bytes).unwrap();
        }
        let load = Work::Load { load: 0, query: Query::Row("coins".into()) };
        Rig::open(dir.path()).try_ask(1, load).unwrap_err();
    }
}

#[test]
fn a_half_that_is_missing_foreign_or_old_is_damage() {
    let (now, before, foreign, empty) = (scratch(), scratch(), closed_after(9), scratch());
    for index in 1..=2 {
        copy(now.path(), before.path()).unwrap();
        let mut rig = Rig::open(now.path());
        rig.append(1, Discard::Nothing, vec![entry(1, index, 40)]);
        rig.ask(1, Work::Install { applied: applied(index) });
        rig.append(1, Discard::Through(index), vec![]);
    }
    for half in ["log", "engine"] {
        fs::create_dir(empty.path().join(half)).unwrap();
        for source in [&before, &foreign, &empty] {
            let dir = scratch();
            copy(now.path(), dir.path()).unwrap();
            fs::remove_dir_all(dir.path().join(half)).unwrap();
            assert_damaged(dir.path());
            fs::create_dir(dir.path().join(half)).unwrap();
            copy(&source.path().join(half), &dir.path().join(half)).unwrap();
            assert_damaged(dir.path());
        }
    }
}

#[test]
fn a_wipe_makes_a_new_node_even_if_it_is_cut_short() {
    let wipes: [fn(&Path); 2] =
        [|dir| wipe(dir).unwrap(), |dir| fs::remove_file(dir.join("IDENTITY")).unwrap()];
    for wipe in wipes {
        let dir = closed_after(1);
        let old = Rig::open(dir.path()).disk.node();
        fs::write(dir.path().join("DAMAGED"), "a sync failed").unwrap();
        assert_damaged(dir.path());
        wipe(dir.path());
        let rig = Rig::open(dir.path());
        assert_ne!(rig.disk.node(), old);
        assert!(rig.recovered.replicas.is_empty() && !rig.recovered.suspect);
    }
}

#[test]
fn copied_files_are_suspect_until_vouched_for() {
    let (original, dir) = (scratch(), scratch());
    Rig::open(original.path()).append(1, Discard::Nothing, vec![]);
    assert!(!Rig::open(original.path()).recovered.suspect);
    copy(original.path(), dir.path()).unwrap();
    for _start in 0..2 {
        assert!(Rig::open(dir.path()).recovered.suspect);
    }
    Rig::open(dir.path()).disk.vouch().unwrap();
    assert!(!Rig::open(dir.path()).recovered.suspect);

    // A restore in place, of only the files that changed, with their old times.
    let witness = fs::File::options().write(true).open(dir.path().join("WITNESS")).unwrap();
    witness.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(Rig::open(dir.path()).recovered.suspect);
}

#[test]
fn a_directory_that_is_busy_newer_or_not_ours_is_left_alone() {
    let dir = scratch();
    let rig = Rig::open(dir.path());
    assert!(matches!(refusal(dir.path()), OpenError::Locked));
    assert!(matches!(wipe(dir.path()), Err(OpenError::Locked)));
    drop(rig);

    let mut identity = b"tallyport\n\x63\0\0\0".to_vec();
    identity.extend(xxhash_rust::xxh3::xxh3_64(&identity).to_le_bytes());
    fs::write(dir.path().join("IDENTITY"), identity).unwrap();
    assert!(matches!(refusal(dir.path()), OpenError::Format { found: 99, .. }));

    let home = scratch();
    fs::write(home.path().join("log"), "someone's diary").unwrap();
    assert!(matches!(refusal(home.path()), OpenError::NotOurs(_)));
}
