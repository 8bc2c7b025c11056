use tallyport_backup::{
    changes::Loose,
    files::Shelf,
    format::{CHANGES, Checkpoint, Manifest, ShardFiles},
};
use tallyport_model::Timestamp;

use super::*;
use crate::backup::{
    manifest::{MANIFEST, encode},
    store::Store,
};

const YEAR: UnixMillis = 365 * 86_400_000;

/// How many of the commits with these dates are restored, from a backup that covers 0 to 1,000.
fn restored(dates: &[UnixMillis], until: UnixMillis) -> Result<u64> {
    restored_from(&[&(1..).zip(dates.iter().copied()).collect::<Vec<_>>()], until)
}

/// The same for segments of parts, each with its timestamp and its date.
fn restored_from(segments: &[&[(u64, UnixMillis)]], until: UnixMillis) -> Result<u64> {
    Ok(moment_in(segments, Until::Time(until))?.last.at.0)
}

fn moment_in(segments: &[&[(u64, UnixMillis)]], until: Until) -> Result<Moment> {
    moment_between([0, 1000], segments, Some(until))
}

/// The same in a backup whose first and latest checkpoint have these times.
fn moment_between(
    [begins, ends]: [UnixMillis; 2],
    segments: &[&[(u64, UnixMillis)]],
    until: Option<Until>,
) -> Result<Moment> {
    let directory = tempfile::tempdir()?;
    let store = Store::open(directory.path().into())?;
    let part = |&(at, time)| {
        let position = Position::end_of(Timestamp(at));
        Transaction { position, time, receipt: None, keys: Vec::new() }
    };
    let last = segments.concat().iter().map(|&(at, _)| at).max().unwrap_or(0);
    let checkpoints = [(0, begins), (last, ends)].map(|(at, time)| Checkpoint {
        at: Timestamp(at),
        time,
        retention_cutoff: 0,
    });
    let shards = vec![Some(ShardFiles::default()); segments.len()];
    let mut manifest =
        Manifest { id: 1, shards, checkpoints: Some(checkpoints), ..Manifest::default() };
    let shelf = Shelf { files: &store, id: 1 };
    for (shard, parts) in segments.iter().enumerate() {
        let parts: Vec<_> = parts.iter().map(part).collect();
        let loose = parts.chunks(2).map(|parts| Loose::new(shard, parts)).collect();
        shelf.write(&manifest.changes.push(CHANGES, 0), &shelf.write_pack(shard as u64, loose)?)?;
    }
    store.write(MANIFEST, &encode(&manifest))?;
    choose(&Reader::open(store, 1)?, until)
}

#[test]
fn a_backup_that_covers_no_period_says_so_and_is_restored_without_a_time() {
    let moment = |until| moment_between([783, 612], &[&[(1, 700)]], until);
    for time in [612, 700, 783] {
        let refusal = moment(Some(Until::Time(time))).err().unwrap().to_string();
        assert!(refusal.contains("covers no period"), "{refusal}");
    }
    for until in [None, Some(Until::Cursor(cursor(1)))] {
        assert_eq!(moment(until).unwrap().last_change, Some(cursor(1).after));
    }
}

#[test]
fn a_misdated_commit_does_not_end_a_restore_early() {
    let dates = [100, YEAR, 300, 400];
    assert!(restored(&dates, 350).unwrap() >= 3);
    assert_eq!(restored(&dates, 500).unwrap(), 4);
    assert!(restored(&dates, 200).is_err());
    assert!(restored(&dates, 50).is_ok());
}

#[test]
fn a_refusal_names_the_nearest_times_that_are_accepted() {
    let dates = [100, 200, YEAR, 300, YEAR, 400, YEAR, 500, 450, 600];
    let refusal = restored(&dates, 350).unwrap_err().to_string();
    let times = format!("such as {} or {}", format_time(199), format_time(500));
    assert!(refusal.ends_with(&times), "{refusal}");
    // Each ends just before the commit with this number.
    assert_eq!([199, 500].map(|it| restored(&dates, it).unwrap()), [2, 10]);
    assert!((200..500).step_by(33).all(|it| restored(&dates, it).is_err()));
}

#[test]
fn a_time_is_refused_if_an_earlier_commit_is_ordered_after_a_later_one() {
    // The first shard's clock leapt during a cut, so its commit at 200 follows the other's at 700.
    let segments: [&[_]; 2] = [&[(1, 100), (3, 200), (4, 900)], &[(2, 700)]];
    let refusal = restored_from(&segments, 500).unwrap_err().to_string();
    let times = format!("such as {} or {}", format_time(199), format_time(700));
    assert!(refusal.ends_with(&times), "{refusal}");
    assert!([200, 699].iter().all(|&it| restored_from(&segments, it).is_err()));
    // Each ends just before the commit with this timestamp.
    assert_eq!([150, 199, 700].map(|it| restored_from(&segments, it).unwrap()), [2, 2, 4]);
}

#[test]
fn the_early_date_of_a_participant_refuses_no_time() {
    // The last has no anchor, as in a partial backup.
    let participants = [(2, 100), (3, 0), (4, 0)];
    let anchors = [(1, 700), (2, 710), (3, 720)];
    for until in (0..=1000).step_by(50) {
        restored_from(&[&participants, &anchors], until).unwrap();
        restored_from(&[&anchors, &participants], until).unwrap();
    }
}

fn cursor(at: u64) -> Cursor {
    Cursor::new(ClusterId(0), Position::end_of(Timestamp(at)))
}

#[test]
fn a_refusal_names_cursors_on_both_sides_of_a_doubtful_commit_and_each_is_accepted() {
    // The second shard's commit is dated 1,200 by clocks that had leapt, and may be as early as 200.
    let segments: [&[_]; 2] = [&[(1, 100), (2, 700), (4, 900)], &[(3, 200), (3, !1200)]];
    assert_eq!(restored_from(&segments, 199).unwrap(), 2);
    let refusal = restored_from(&segments, 250).unwrap_err().to_string();
    for (at, effect) in [(1, "to leave"), (3, "to keep")] {
        assert!(refusal.contains(&format!("{} {effect}", cursor(at).to_text())), "{refusal}");
        let moment = moment_in(&segments, Until::Cursor(cursor(at))).unwrap();
        assert_eq!(moment.last_change, Some(cursor(at).after));
    }
}

#[test]
fn a_cursor_from_another_cluster_or_beyond_the_backup_is_refused() {
    let refusal =
        |cursor| moment_in(&[&[(1, 100)]], Until::Cursor(cursor)).err().unwrap().to_string();
    assert!(refusal(cursor(2)).contains("only to a cursor from"));
    assert!(refusal(Cursor { cluster: ClusterId(7), ..cursor(1) }).contains("another cluster"));
}

/// The search reads again only a few commits, and must decide as if it had read them all.
#[test]
fn a_time_that_the_whole_timeline_accepts_is_accepted_and_ends_at_the_same_commit() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        // Each commit has one shard, and perhaps a doubtful date beside its sound one.
        let mut shards = [Vec::new(), Vec::new(), Vec::new()];
        for at in 1..8 {
            let (parts, time) = (&mut shards[rng.usize(..3)], at as i64 * 100 + rng.i64(-99..200));
            let dates = [[time, time], [time, time], [time, !(time + 300)], [UNKNOWN_TIME; 2]];
            parts.extend(dates[rng.usize(..4)].map(|date| (at, date)));
        }
        let dated = shards.iter().enumerate().flat_map(|(shard, parts)| {
            parts.iter().map(move |&(at, time)| {
                let part =
                    Transaction { position: cursor(at).after, time, receipt: None, keys: vec![] };
                Dated::of(shard, &part, 10_000)
            })
        });
        let until = rng.i64(0..1000);
        let whole = Timeline::new(dated.collect()).first_left_out(until);
        let found = restored_from(&shards.each_ref().map(Vec::as_slice), until);
        assert_eq!(
            found.ok(),
            whole.ok().map(|it| it.map_or(7, |it| it.at.0)),
            "{shards:?} {until}"
        );
    }
}
