//! What the file outside the directory vouches for, and what it does not.

use std::{
    fs::{self, File},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    time::{Duration, SystemTime},
};

use tallyport_model::{
    ClusterId, NodeId,
    disk::{Append, Discard, DiskOp, Evidence, Site},
    last_run::{LastRun, RebootTicket},
};
use tallyport_storage::Config;

use crate::harness::{Harness, config, copy, listing, record};

/// Evidence counts only if it is in memory.
fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn open(dir: &Path, run_dir: &Path) -> Harness {
    Harness::try_open(&Config { run_dir: Some(run_dir.join("run")), ..config(dir) }).unwrap()
}

/// Opens the disk, writes once, and returns the evidence with which it opened.
fn run(dir: &Path, run_dir: &Path) -> Evidence {
    let mut harness = open(dir, run_dir);
    harness.append(1, Discard::Nothing, vec![]);
    harness.recovered.evidence
}

#[test]
fn evidence_outlives_a_restart_a_change_of_owner_and_the_witness_but_not_its_file() {
    let (dir, run_dir) = (scratch(), scratch());
    let first = run(dir.path(), run_dir.path());
    for (path, _) in listing(dir.path()) {
        let file = fs::metadata(&path).unwrap();
        std::os::unix::fs::chown(&path, Some(file.uid()), Some(file.gid())).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o770)).unwrap();
    }
    fs::write(dir.path().join("WITNESS"), "").unwrap();
    assert_eq!(run(dir.path(), run_dir.path()), first);
    fs::remove_dir_all(run_dir.path().join("run")).unwrap();
    assert_ne!(run(dir.path(), run_dir.path()).id, first.id);
}

#[test]
fn a_copy_in_another_directory_has_none_of_its_originals_evidence() {
    let (original, other, run_dir) = (scratch(), scratch(), scratch());
    let first = run(original.path(), run_dir.path());
    copy(original.path(), other.path()).unwrap();
    assert_ne!(run(other.path(), run_dir.path()).id, first.id);
    assert_eq!(run(original.path(), run_dir.path()), first);
}

#[test]
fn a_fingerprint_outlives_a_reboot_and_a_renaming_but_no_copy_has_it() {
    let (root, other) = (scratch(), scratch());
    let (dir, renamed) = (root.path().join("first"), root.path().join("second"));
    let after_reboot = |dir: &Path| open(dir, scratch().path()).recovered.fingerprint;
    let first = after_reboot(&dir);
    fs::rename(&dir, &renamed).unwrap();
    assert_eq!(after_reboot(&renamed), first);
    // A file's time of birth may be as coarse as the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    copy(&renamed, other.path()).unwrap();
    assert_ne!(after_reboot(other.path()).files, first.files);
}

#[test]
fn a_copy_has_moved_unless_it_is_exact_and_this_machine_has_verified_its_original() {
    for case in ["exact", "another machine", "older", "unverified"] {
        let (original, other, run_dir, elsewhere) = (scratch(), scratch(), scratch(), scratch());
        let site = |it: &Harness| Site::new(ClusterId(1), "home", it.recovered.fingerprint);
        let mut harness = open(original.path(), run_dir.path());
        let mut record = record(1);
        record.verification.site = Some(site(&harness));
        record.verification.evidence =
            (case != "unverified").then_some(harness.recovered.evidence.id);
        let (discard, record) = (Discard::Nothing, Some(record));
        harness.ask(
            1,
            DiskOp::Append(Append {
                write: 1,
                discard,
                record: record.map(Box::new),
                commit: 0,
                entries: vec![],
            }),
        );
        drop(harness);
        std::thread::sleep(Duration::from_millis(20));
        copy(original.path(), other.path()).unwrap();
        if case == "older" {
            run(original.path(), run_dir.path());
        }
        let machine = if case == "another machine" { elsewhere } else { run_dir };
        let harness = open(other.path(), machine.path());
        let former = harness.recovered.replicas[0].record.verification.site.unwrap();
        assert_eq!(site(&harness).is_move_from(former), case != "exact", "{case}");
    }
}

#[test]
fn a_copy_that_lacks_one_acknowledged_write_is_known_to_be_rolled_back() {
    let (dir, run_dir) = (crate::harness::scratch(), scratch());
    let mut harness = open(dir.path(), run_dir.path());
    let (first, image) = (harness.recovered.evidence, harness.crash_image());
    harness.append(1, Discard::Nothing, vec![]);
    drop(harness);
    fs::remove_dir_all(dir.path()).unwrap();
    fs::rename(image.path(), dir.path()).unwrap();
    for _start in 0..2 {
        let evidence = run(dir.path(), run_dir.path());
        assert!(evidence.id != first.id && evidence.is_rolled_back);
    }
}

#[test]
fn so_is_a_later_copy_that_is_tried_next() {
    let (dir, run_dir) = (crate::harness::scratch(), scratch());
    let mut harness = open(dir.path(), run_dir.path());
    let images = [(); 2].map(|()| {
        let image = harness.crash_image();
        (0..5).for_each(|_| _ = harness.append(1, Discard::Nothing, vec![]));
        image
    });
    drop(harness);
    for image in images {
        fs::remove_dir_all(dir.path()).unwrap();
        fs::rename(image.path(), dir.path()).unwrap();
        assert!(run(dir.path(), run_dir.path()).is_rolled_back);
    }
}

#[test]
fn so_is_one_that_is_started_in_another_directory_unless_it_lacks_nothing() {
    let [original, old, current, run_dir] = [(); 4].map(|()| scratch());
    run(original.path(), run_dir.path());
    copy(original.path(), old.path()).unwrap();
    run(original.path(), run_dir.path());
    copy(original.path(), current.path()).unwrap();
    assert!(!run(current.path(), run_dir.path()).is_rolled_back);
    assert!(run(old.path(), run_dir.path()).is_rolled_back);
}

/// Like `run`, as a member of this cluster.
fn run_in(cluster: u64, dir: &Path, run_dir: &Path) -> Evidence {
    let mut harness = open(dir, run_dir);
    harness.disk.supersede_others(ClusterId(cluster)).unwrap();
    harness.append(1, Discard::Nothing, vec![]);
    harness.recovered.evidence
}

#[test]
fn an_original_is_rolled_back_once_its_copy_has_run_in_the_same_cluster() {
    // The original may have made more writes than the copy ever does.
    for later_writes in [0, 5] {
        let [original, moved, run_dir] = [(); 3].map(|()| scratch());
        let first = run_in(1, original.path(), run_dir.path());
        copy(original.path(), moved.path()).unwrap();
        (0..later_writes).for_each(|_| _ = run(original.path(), run_dir.path()));
        let second = run_in(1, moved.path(), run_dir.path());
        assert_eq!(run_in(1, moved.path(), run_dir.path()), second);
        for _start in 0..2 {
            let evidence = run_in(1, original.path(), run_dir.path());
            assert!(evidence.id != first.id && evidence.is_rolled_back);
        }
    }
}

#[test]
fn so_is_one_that_was_only_paused_and_writes_again() {
    let [original, moved, run_dir] = [(); 3].map(|()| scratch());
    let first = run_in(1, original.path(), run_dir.path());
    copy(original.path(), moved.path()).unwrap();
    let mut paused = open(original.path(), run_dir.path());
    run_in(1, moved.path(), run_dir.path());
    paused.append(1, Discard::Nothing, vec![]);
    drop(paused);
    let evidence = run(original.path(), run_dir.path());
    assert!(evidence.id != first.id && evidence.is_rolled_back);
}

#[test]
fn an_original_and_its_copy_in_another_cluster_both_keep_their_evidence() {
    let [original, staging, run_dir] = [(); 3].map(|()| scratch());
    let first = run_in(1, original.path(), run_dir.path());
    copy(original.path(), staging.path()).unwrap();
    let second = run_in(2, staging.path(), run_dir.path());
    assert_eq!(run_in(1, original.path(), run_dir.path()), first);
    assert_eq!(run_in(2, staging.path(), run_dir.path()), second);
}

#[test]
fn a_file_that_the_disk_has_left_behind_does_not_vouch_for_it() {
    let (dir, machine, other_machine) = (scratch(), scratch(), scratch());
    let first = run(dir.path(), machine.path());
    (0..2).for_each(|_| _ = run(dir.path(), other_machine.path()));
    assert_ne!(run(dir.path(), machine.path()).id, first.id);
}

#[test]
fn a_place_that_others_can_write_to_is_not_used() {
    let (dir, run_dir) = (scratch(), scratch());
    let first = run(dir.path(), run_dir.path());
    fs::set_permissions(run_dir.path().join("run"), fs::Permissions::from_mode(0o777)).unwrap();
    let harness = open(dir.path(), run_dir.path());
    assert!(harness.disk.evidence_error().is_some() && harness.recovered.evidence.id != first.id);
}

#[test]
fn only_the_files_of_nodes_that_are_long_gone_are_removed() {
    let [stopped, gone, just_gone, starting, run_dir] = [(); 5].map(|()| scratch());
    let files = || listing(&run_dir.path().join("run"));
    let first = run(stopped.path(), run_dir.path());
    run(gone.path(), run_dir.path());
    for (path, _) in files() {
        let long_ago = SystemTime::now() - Duration::from_secs(7200);
        File::open(path).unwrap().set_modified(long_ago).unwrap();
    }
    drop(gone);
    run(just_gone.path(), run_dir.path());
    drop(just_gone);
    run(starting.path(), run_dir.path());
    assert_eq!(files().len(), 3);
    assert_eq!(run(stopped.path(), run_dir.path()), first);
}

#[test]
fn a_file_that_would_be_copied_with_the_directory_is_not_used() {
    let dir = scratch();
    assert_ne!(run(dir.path(), dir.path()).id, run(dir.path(), dir.path()).id);
}

#[test]
fn a_file_on_a_disk_that_could_be_rolled_back_is_not_used() {
    let (dir, on_disk) = (scratch(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    assert_ne!(run(dir.path(), on_disk.path()).id, run(dir.path(), on_disk.path()).id);
}

#[test]
fn a_seal_lasts_until_the_next_write_and_a_ticket_takes_the_place_of_the_evidence() {
    for ticket in [None, Some(RebootTicket { holder: NodeId(2), id: 7 })] {
        let (dir, run_dir) = (scratch(), scratch());
        let mut harness = open(dir.path(), run_dir.path());
        let evidence = harness.recovered.evidence.id;
        harness.append(1, Discard::Nothing, vec![]);
        harness.disk.seal_on_close(LastRun::after(None, 0, evidence), ticket);
        drop(harness);

        let mut harness = open(dir.path(), run_dir.path());
        let found = harness.recovered.clone();
        assert_eq!(found.sealed_run().unwrap().seal.unwrap().ticket, ticket);
        assert_eq!([found.evidence.id == evidence, found.is_latest], [ticket.is_none(); 2]);
        harness.append(1, Discard::Nothing, vec![]);
        drop(harness);
        assert_eq!(open(dir.path(), run_dir.path()).recovered.last_run.unwrap().seal, None);
    }
}
