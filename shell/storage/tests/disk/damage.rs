//! A disk that has lost anything that it acknowledged says so. One that has not, opens.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tallyport_model::{
    ClusterId,
    disk::*,
    rows::{Change, Query},
};
use tallyport_storage::{OpenError, quarantine, salvage};
use tempfile::TempDir;

use crate::harness::*;

/// A crash just after `writes` appends, with a witness that has seen none of them.
fn crashed_after(writes: u64) -> TempDir {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let witness = fs::read(dir.path().join("WITNESS")).unwrap();
    for index in 1..=writes {
        harness.append(1, Discard::Nothing, vec![entry(1, index, 40)]);
    }
    let image = harness.crash_image();
    fs::write(image.path().join("WITNESS"), witness).unwrap();
    image
}

fn closed_after(writes: u64) -> TempDir {
    let dir = crashed_after(writes);
    Harness::open(dir.path());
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
    Harness::try_open(&config(dir)).err().expect("a refusal")
}

/// Every byte of the log and the engine.
fn data(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let files = listing(dir).into_iter().map(|(path, _)| path);
    let data = files.filter(|path| path.parent() != Some(dir) && !path.ends_with("LOCK"));
    data.map(|path| (path.strip_prefix(dir).unwrap().into(), fs::read(path).unwrap())).collect()
}

/// Opening must be refused, and must leave the data as it was.
fn assert_damaged(dir: &Path) {
    let before = data(dir);
    for _attempt in 0..2 {
        let refusal = refusal(dir);
        assert!(matches!(refusal, OpenError::Damaged(_)), "{refusal}");
    }
    assert!(data(dir) == before, "opening changed the files");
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
        let mut harness = Harness::open(dir.path());
        assert_eq!(harness.recovered.replicas[0].last_index, Some(2));
        harness.append(1, Discard::Nothing, vec![entry(2, 3, 40)]);
    }
}

/// After a failed sync, the pages that it was for may be clean in the cache and not on the device.
/// `scripts/failed-writeback` shows the same on a real file system, but needs root.
#[test]
fn the_end_of_the_log_is_written_again_before_it_is_trusted() {
    let dir = crashed_after(3);
    let newest = ["raftlog", "rewrite"].map(|queue| files(dir.path(), queue).pop().unwrap());
    let found = newest.map(|path| fs::File::open(path).unwrap());
    let mut harness = Harness::open(dir.path());
    assert!(found.iter().all(|file| file.metadata().unwrap().nlink() == 0));
    assert_eq!(harness.fetch(1, 1, 3).len(), 3);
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
        let fetch = DiskOp::Fetch { fetch: 0, first: 1, last: 2, max_bytes: usize::MAX };
        match Harness::try_open(&config(dir.path())).map(|mut harness| harness.try_ask(1, fetch)) {
            Ok(Ok(DiskCompletion::Fetched { entries, .. })) => {
                assert_eq!(entries, [entry(1, 1, 40), entry(1, 2, 40)], "byte {at}");
            }
            Ok(Err(_)) | Err(OpenError::Damaged(_)) => {}
            other => panic!("byte {at}: {other:?}"),
        }
    }
}

/// Only by chance does the test above flip this bit, since a write's length varies.
#[test]
fn a_write_that_is_wrongly_marked_as_compressed_is_damage() {
    let original = closed_after(2);
    let bytes = fs::read(&files(original.path(), "raftlog")[0]).unwrap();
    // The mark is in the write's header, which its one entry follows.
    let body = bytes.windows(5).position(|it| it == b"<1.2>").unwrap();
    for at in body - 32..body {
        let dir = scratch();
        copy(original.path(), dir.path()).unwrap();
        edit_log(dir.path(), 1, |bytes, _| bytes[at] ^= 1);
        let fetch = DiskOp::Fetch { fetch: 0, first: 1, last: 2, max_bytes: usize::MAX };
        match Harness::try_open(&config(dir.path())).map(|mut harness| harness.try_ask(1, fetch)) {
            Ok(Ok(DiskCompletion::Fetched { entries, .. })) => {
                assert_eq!(entries, [entry(1, 1, 40), entry(1, 2, 40)], "byte {at}");
            }
            Ok(Err(_)) | Err(OpenError::Damaged(_)) => {}
            other => panic!("byte {at}: {other:?}"),
        }
    }
}

#[test]
fn an_alignment_in_the_header_of_a_log_file_is_damage() {
    let original = closed_after(2);
    for (queue, at) in ["raftlog", "rewrite"].into_iter().flat_map(|it| [(it, 62), (it, 68)]) {
        let dir = scratch();
        copy(original.path(), dir.path()).unwrap();
        let path = files(dir.path(), queue).pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 0x80;
        // A file has zeros at its end while it is being written.
        bytes.extend([0; 100]);
        fs::write(path, bytes).unwrap();
        assert_damaged(dir.path());
    }
}

#[test]
fn a_bad_last_write_in_an_earlier_file_is_damage() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    for index in 1..=3 {
        harness.append(1, Discard::Nothing, vec![entry(1, index, 70 << 10)]);
    }
    drop(harness);
    let path = files(dir.path(), "raftlog").remove(1);
    let mut bytes = fs::read(&path).unwrap();
    bytes[1000] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_damaged(dir.path());
}

#[test]
fn a_missing_log_file_is_damage() {
    for missing in 0..3 {
        let dir = scratch();
        let mut harness = Harness::open(dir.path());
        for group in 0..3 {
            harness.append(group, Discard::Nothing, vec![entry(1, 1, 70 << 10)]);
        }
        drop(harness);
        fs::remove_file(&files(dir.path(), "raftlog")[missing]).unwrap();
        assert_damaged(dir.path());
    }
}

/// raft-engine leaves out a file unless its status says that it is one, even if asking has failed.
/// The script `overlooked_log_file` makes it fail. Here the file is a device for a while.
#[test]
fn one_that_is_there_and_is_overlooked_is_neither_damage_nor_a_torn_write() {
    let (dir, aside) = (scratch(), scratch());
    let mut harness = Harness::open(dir.path());
    let witness = fs::read(dir.path().join("WITNESS")).unwrap();
    for index in 1..=2 {
        harness.append(1, Discard::Nothing, vec![entry(1, index, 70 << 10)]);
    }
    drop(harness);
    fs::write(dir.path().join("WITNESS"), witness).unwrap();
    for path in files(dir.path(), "raftlog").into_iter().rev() {
        fs::rename(&path, aside.path().join("file")).unwrap();
        std::os::unix::fs::symlink("/dev/null", &path).unwrap();
        assert!(matches!(refusal(dir.path()), OpenError::Io(_)), "{path:?}");
        fs::rename(aside.path().join("file"), &path).unwrap();
    }
    assert_eq!(Harness::open(dir.path()).fetch(1, 1, 2).len(), 2);
}

/// Writes entries that fill several of the log's files, and stores the last of them in the engine.
fn grow(dir: &Path, term: u64, indexes: std::ops::RangeInclusive<u64>, size: usize) {
    let mut harness = Harness::open(dir);
    for index in indexes.clone() {
        harness.append(1, Discard::Nothing, vec![entry(term, index, size)]);
    }
    harness.ask(1, DiskOp::Install { chunks: 0, applied: applied(*indexes.end()) });
}

#[test]
fn a_crash_as_a_log_file_is_begun_is_not_damage_at_any_later_start() {
    let original = scratch();
    grow(original.path(), 1, 1..=2, 10 << 10);
    let recycled = fs::read(&files(original.path(), "raftlog")[0]).unwrap();
    for contents in [&[][..], &[0; 138], &recycled[..30], &recycled[..65], &recycled] {
        let dir = scratch();
        copy(original.path(), dir.path()).unwrap();
        begin_log_file(dir.path(), contents);
        grow(dir.path(), 1, 3..=4, 10 << 10);
        grow(dir.path(), 1, 5..=20, 10 << 10);
        assert_eq!(Harness::open(dir.path()).fetch(1, 1, 20).len(), 20);
    }
}

/// A purge keeps its oldest files for reuse and may delete later ones, so a kill can leave a gap.
#[test]
fn files_before_a_gap_in_the_log_are_deleted_unless_it_needs_them() {
    for is_needed in [false, true] {
        let dir = scratch();
        let mut harness = Harness::open(dir.path());
        for index in 1..=6 {
            let discard = if is_needed { Discard::Nothing } else { Discard::Everything };
            harness.append(1, discard, vec![entry(1, index, 70 << 10)]);
        }
        drop(harness);
        let all = files(dir.path(), "raftlog");
        [1, 3].into_iter().for_each(|place| fs::remove_file(&all[place]).unwrap());
        assert_eq!(Harness::try_open(&config(dir.path())).is_err(), is_needed);
        assert_eq!([&all[0], &all[2]].map(|file| file.exists()), [is_needed; 2]);
        assert!(all[4..].iter().all(|file| file.exists()));
    }
}

#[test]
fn an_old_copy_that_is_put_over_the_files_is_damage() {
    let (dir, old) = (scratch(), scratch());
    grow(dir.path(), 1, 1..=2, 10 << 10);
    copy(dir.path(), old.path()).unwrap();
    grow(dir.path(), 1, 3..=20, 10 << 10);
    copy(old.path(), dir.path()).unwrap();
    assert_damaged(dir.path());
}

#[test]
fn so_is_one_that_is_put_over_a_salvaged_log_whose_files_have_lower_numbers() {
    let (dir, old) = (scratch(), scratch());
    let mut harness = Harness::open(dir.path());
    for index in 1..=12 {
        harness.disk.submit([DiskRequest::SaveNode { save: index, record: "the map".into() }]);
        harness.append(1, Discard::Everything, vec![entry(1, index, 70 << 10)]);
    }
    drop(harness);
    // A purge would do this.
    files(dir.path(), "raftlog")[..8].iter().for_each(|file| fs::remove_file(file).unwrap());
    copy(dir.path(), old.path()).unwrap();
    salvage(&config(dir.path())).unwrap();
    grow(dir.path(), 1, 13..=14, 40);
    copy(old.path(), dir.path()).unwrap();
    assert_damaged(dir.path());
}

#[test]
fn so_is_the_loss_of_a_whole_write_that_leaves_no_gap_in_the_entries() {
    let (dir, old) = (scratch(), scratch());
    grow(dir.path(), 1, 1..=2, 10 << 10);
    copy(dir.path(), old.path()).unwrap();
    grow(dir.path(), 2, 2..=2, 70 << 10);
    grow(dir.path(), 2, 3..=3, 10 << 10);
    let first = files(old.path(), "raftlog").remove(0);
    fs::copy(&first, dir.path().join("log").join(first.file_name().unwrap())).unwrap();
    assert_damaged(dir.path());
}

#[test]
fn no_mixture_of_two_copies_of_a_directory_causes_a_panic() {
    let (first, second) = (scratch(), scratch());
    grow(first.path(), 1, 1..=2, 10 << 10);
    copy(first.path(), second.path()).unwrap();
    grow(first.path(), 1, 3..=30, 10 << 10);
    // These have the same numbers as the other copy's writes, and hold other entries.
    let mut harness = Harness::open(second.path());
    for write in 0..28 {
        let entries = (0..2).map(|nth| entry(2, 3 + 2 * write + nth, 5 << 10)).collect();
        harness.append(1, Discard::Nothing, entries);
    }
    drop(harness);

    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..40 {
        let dir = scratch();
        copy(first.path(), dir.path()).unwrap();
        for (path, _) in listing(second.path()).into_iter().filter(|_| rng.bool()) {
            fs::copy(&path, dir.path().join(path.strip_prefix(second.path()).unwrap())).unwrap();
        }
        let opened = Harness::try_open(&config(dir.path())).map(drop);
        assert!(matches!(opened, Ok(()) | Err(OpenError::Damaged(_))), "{opened:?}");
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it relies on how Linux treats files")]
fn a_stray_file_whose_name_is_not_text_is_named_in_the_refusal() {
    use std::os::unix::ffi::OsStrExt;
    let dir = with_a_flushed_row();
    let stray = dir.path().join("log").join(std::ffi::OsStr::from_bytes(b"notes\xff"));
    fs::write(&stray, "").unwrap();
    assert!(refusal(dir.path()).to_string().contains("notes"));
    fs::remove_file(stray).unwrap();
    assert_whole(Harness::open(dir.path()));
}

#[test]
fn so_is_one_with_a_character_across_the_end_of_a_files_number() {
    let dir = with_a_flushed_row();
    let stray = dir.path().join("log").join("notes-for-a-caf\u{e9}.txt");
    fs::write(&stray, "").unwrap();
    assert!(refusal(dir.path()).to_string().contains("notes"));
    fs::rename(stray, dir.path().join("log").join("caf\u{e9}")).unwrap();
    assert_whole(Harness::open(dir.path()));
}

#[test]
fn a_flipped_bit_in_a_row_is_reported_when_it_is_read() {
    for (extension, size) in [("sst", 100), ("blob", 40_000)] {
        let dir = scratch();
        let mut harness = Harness::open(dir.path());
        let value = &b"gold".repeat(size / 4);
        harness.append(1, Discard::Nothing, vec![]);
        harness.checkpoint(1, 1, vec![body([Change::Put { row: b"coins", value }])]);
        drop(harness);
        for path in files(dir.path(), extension) {
            let mut bytes = fs::read(&path).unwrap();
            memchr::memmem::find(&bytes, value).inspect(|&at| bytes[at] ^= 1);
            fs::write(path, bytes).unwrap();
        }
        let load = DiskOp::Load { load: 0, query: Query::Row("coins".into()) };
        Harness::open(dir.path()).try_ask(1, load).unwrap_err();
    }
}

#[test]
fn a_half_that_is_missing_foreign_or_old_is_damage() {
    let (now, before, foreign, empty) = (scratch(), scratch(), closed_after(9), scratch());
    for index in 1..=2 {
        copy(now.path(), before.path()).unwrap();
        let mut harness = Harness::open(now.path());
        harness.append(1, Discard::Nothing, vec![entry(1, index, 40)]);
        harness.ask(1, DiskOp::Install { chunks: 0, applied: applied(index) });
        harness.append(1, Discard::Through(index), vec![]);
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

/// A closed disk whose one row is in the engine and no longer in the log.
fn with_a_flushed_row() -> TempDir {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![entry(1, 1, 40)]);
    harness.checkpoint(1, 1, vec![body([Change::Put { row: b"coins", value: b"70" }])]);
    harness.ask(1, DiskOp::Install { chunks: 0, applied: applied(1) });
    harness.append(1, Discard::Through(1), vec![entry(1, 2, 40)]);
    drop(harness);
    dir
}

#[track_caller]
fn assert_whole(mut harness: Harness) {
    assert_eq!(harness.all_rows(1), [row(b"coins", b"70")]);
    assert_eq!(harness.fetch(1, 2, 2), [entry(1, 2, 40)]);
}

#[test]
fn any_one_file_may_be_missing_or_cut_short_without_the_loss_of_any_other() {
    let original = with_a_flushed_row();
    for (path, length) in listing(original.path()) {
        let name = path.strip_prefix(original.path()).unwrap();
        let holds_data =
            ["raftlog", "sst", "MANIFEST"].map(|it| name.to_str().unwrap().contains(it));
        for kept in [None, Some(0), Some(length / 4), Some(length / 2), Some(length * 7 / 8)] {
            let dir = scratch();
            copy(original.path(), dir.path()).unwrap();
            let file = dir.path().join(name);
            match kept {
                Some(kept) => fs::write(&file, &fs::read(&path).unwrap()[..kept as usize]).unwrap(),
                None => fs::remove_file(&file).unwrap(),
            }
            eprintln!("{name:?} cut to {kept:?} of {length}");
            if let Ok(harness) = Harness::try_open(&config(dir.path())) {
                assert_whole(harness);
                continue;
            }
            assert!(holds_data.contains(&true), "{}", refusal(dir.path()));
            assert_damaged(dir.path());
            fs::copy(&path, file).unwrap();
            assert_whole(Harness::open(dir.path()));
        }
    }
}

#[test]
fn a_manifest_that_has_lost_its_end_costs_no_table() {
    let original = with_a_flushed_row();
    let is_manifest = |path: &Path| path.to_str().unwrap().contains("MANIFEST");
    let (path, length) =
        listing(original.path()).into_iter().find(|it| is_manifest(&it.0)).unwrap();
    let whole = fs::read(&path).unwrap();
    for kept in (0..length as usize).step_by(29) {
        let dir = scratch();
        copy(original.path(), dir.path()).unwrap();
        let manifest = dir.path().join(path.strip_prefix(original.path()).unwrap());
        fs::write(&manifest, &whole[..kept]).unwrap();
        // Its last record may be one that lists no table.
        let harness = Harness::try_open(&config(dir.path())).unwrap_or_else(|_| {
            assert_damaged(dir.path());
            fs::write(&manifest, &whole).unwrap();
            Harness::open(dir.path())
        });
        assert_whole(harness);
    }
}

#[test]
fn data_without_any_identity_is_kept() {
    let dir = with_a_flushed_row();
    let identity = fs::read(dir.path().join("IDENTITY")).unwrap();
    for name in ["IDENTITY", "IDENTITY.copy"] {
        fs::remove_file(dir.path().join(name)).unwrap();
    }
    assert_damaged(dir.path());
    fs::write(dir.path().join("IDENTITY"), identity).unwrap();
    assert_whole(Harness::open(dir.path()));
}

#[test]
fn files_that_are_set_aside_make_a_new_node_and_stay_whole_even_if_that_is_cut_short() {
    for cut_short in [false, true] {
        let (dir, cluster) = (with_a_flushed_row(), ClusterId(7));
        let old = Harness::open(dir.path()).disk.node();
        let set = quarantine::set_aside(dir.path(), cluster).unwrap();
        if cut_short {
            for name in ["engine", "IDENTITY"] {
                fs::rename(set.join(name), dir.path().join(name)).unwrap();
            }
            fs::rename(&set, set.with_extension("moving")).unwrap();
        }
        let harness = Harness::open(dir.path());
        assert_ne!(harness.disk.node(), old);
        assert!(harness.recovered.replicas.is_empty());
        assert_eq!(harness.recovered.quarantined, [cluster]);

        let (config, cuts) = (tallyport_storage::Config::new(dir.path(), 64 << 20, 1), [].into());
        assert!(quarantine::review::delete(&config, ClusterId(8), &cuts).unwrap().is_empty());
        assert_whole(Harness::open(&set));
        quarantine::review::delete(&config, cluster, &cuts).unwrap();
        assert!(!set.exists());
    }
}

#[test]
fn a_directory_that_is_busy_newer_or_not_ours_is_left_alone() {
    let dir = scratch();
    let harness = Harness::open(dir.path());
    assert!(matches!(refusal(dir.path()), OpenError::Locked));
    assert!(matches!(quarantine::set_aside(dir.path(), ClusterId(7)), Err(OpenError::Locked)));
    drop(harness);

    let mut identity = b"tallyport\n\x63\0\0\0".to_vec();
    identity.extend(xxhash_rust::xxh3::xxh3_64(&identity).to_le_bytes());
    fs::write(dir.path().join("IDENTITY"), identity).unwrap();
    assert!(matches!(refusal(dir.path()), OpenError::Newer { found: 99 }));

    let home = scratch();
    fs::write(home.path().join("log"), "someone's diary").unwrap();
    assert!(matches!(refusal(home.path()), OpenError::NotOurs(_)));
}

/// A file's last write also cuts that file, and the device may keep any part of either change.
#[test]
fn a_power_cut_during_the_last_write_of_a_recycled_file_loses_only_that_write() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let newest = |dir: &Path| files(dir, "raftlog").pop().unwrap();
    let length = |file: &Path| fs::metadata(file).unwrap().len();
    // Long files are left for the short ones that follow to reuse.
    for index in 1..=40 {
        harness.append(1, Discard::Everything, vec![entry(1, index, 150_000)]);
    }
    let mut cuts = 0;
    for index in 41..400 {
        let before = harness.crash_image();
        let old_file = newest(before.path());
        harness.append(1, Discard::Through(index - 2), vec![entry(1, index, 25_000)]);
        let new_file = newest(dir.path());
        if old_file.file_name() != new_file.file_name() || length(&new_file) >= length(&old_file) {
            continue;
        }
        let (old, new) = (fs::read(&old_file).unwrap(), fs::read(&new_file).unwrap());
        let is_changed =
            |&at: &usize| new[at..].iter().zip(&old[at..]).take(4096).any(|(a, b)| a != b);
        let pages: Vec<usize> = (0..new.len()).step_by(4096).filter(is_changed).collect();
        let all = (1u32 << pages.len()) - 1;
        let subsets = (0..pages.len()).flat_map(|page| [(1 << page) - 1, all ^ 1 << page]);
        for (kept, end) in subsets.chain([all]).flat_map(|it| [(it, old.len()), (it, new.len())]) {
            let (image, mut bytes) = (scratch(), old[..end].to_vec());
            for (_, &at) in pages.iter().enumerate().filter(|(page, _)| kept >> page & 1 == 1) {
                let page = at..new.len().min(at + 4096);
                bytes[page.clone()].copy_from_slice(&new[page]);
            }
            copy(before.path(), image.path()).unwrap();
            fs::write(newest(image.path()), bytes).unwrap();
            let mut after = Harness::open(image.path());
            let last = index - u64::from(kept != all);
            assert_eq!(after.recovered.replicas[0].last_index, Some(last), "{kept:b}, {end}");
            after.append(1, Discard::Nothing, vec![entry(2, last + 1, 50_000)]);
            let again = after.crash_image();
            let expected = [entry(1, last, 25_000), entry(2, last + 1, 50_000)];
            assert_eq!(Harness::open(again.path()).fetch(1, last, last + 1), expected);
        }
        cuts += 1;
        if cuts == 2 {
            return;
        }
    }
    panic!("only {cuts} files were cut");
}
