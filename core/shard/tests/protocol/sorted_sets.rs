//! What the steps on a large sorted set load and log. The simulator checks their answers against a model.

use std::ops::Range;

use tallyport_model::{
    Blob,
    collections::{
        MAX_REMOVED, OrderedKind, SortedSet,
        sorted_set::{
            End::{self, Highest, Lowest},
            Only, Score,
            SortedSetStep::{self, Count, Pop, Rank, RemoveSpan},
            Span,
        },
    },
    step::{Op, Output, Reason, Step},
};

use crate::{
    backups::Backup,
    harness::{Harness, Kind},
    ordered_kinds::{outputs, pin_across, read_pinned, restore, run, send, steps, with_anchor},
};

/// The steps on the key `b1`, which is on shard `b`.
fn on_set(set_steps: impl IntoIterator<Item = SortedSetStep>) -> Vec<Step> {
    steps("b1", set_steps.into_iter().map(|step| SortedSet::op(&step)))
}

/// Each member is named by its score.
fn add(members: Range<i64>) -> SortedSetStep {
    let members = members.map(|it| (Score::new(it as f64).unwrap(), it.into())).collect();
    SortedSetStep::Add { members, only: Only::default(), counts_changes: false }
}

fn list(from: End, offset: u64, limit: u64) -> SortedSetStep {
    SortedSetStep::List { span: Span::ALL, from, offset, limit, with_scores: true }
}

fn listed(members: impl IntoIterator<Item = i64>) -> Output {
    let names: Vec<Blob> = members.into_iter().map(Into::into).collect();
    Output::Fields(names.iter().map(|name| (&**name, &**name)).collect())
}

/// A set of the numbers below `size`, none of which is in memory.
fn cold(size: i64) -> Harness {
    let mut harness = Harness::new();
    for first in (0..size).step_by(50_000) {
        run(&mut harness, on_set([add(first..size.min(first + 50_000))]));
    }
    harness.fail_over('b');
    harness
}

#[test]
fn a_rank_and_a_range_load_one_path_from_either_end() {
    let mut harness = cold(100_000);
    let asked = [Rank(Highest, 70_000.into()), list(Highest, 0, 10), list(Lowest, 55_555, 3)];
    let expected =
        [Output::Integer(29_999), listed((99_990..100_000).rev()), listed(55_555..55_558)];
    assert_eq!(run(&mut harness, on_set(asked)), expected);
    assert!(harness.shard('b').loaded_bytes < 10_000, "{}", harness.shard('b').loaded_bytes);
}

#[test]
fn a_pop_does_not_load_its_members_row_and_can_still_be_undone() {
    let mut harness = cold(5000);
    run(&mut harness, on_set([list(Lowest, 0, 1)]));
    let (loaded, score) = (harness.shard('b').loaded_bytes, || SortedSetStep::Score(1.into()));
    let pops = [(); 3].map(|()| send(&mut harness, on_set([Pop { from: Lowest, count: 1 }])));
    assert_eq!(pops.map(|it| outputs(&mut harness, it)), [0, 1, 2].map(|it| [listed([it])]));
    assert_eq!(harness.shard('b').loaded_bytes, loaded);
    harness.fail_over('b');
    assert_eq!(run(&mut harness, on_set([score()])), [Output::Nil]);

    let mut harness = cold(5000);
    pin_across(&mut harness, on_set([Pop { from: Lowest, count: 2 }]));
    let found = read_pinned(&mut harness, on_set([score(), list(Lowest, 0, 3)]));
    assert_eq!(found, [Output::String(1.into()), listed(0..3)]);
    harness.run("UNPIN");
}

#[test]
fn a_pop_deletes_its_members_row_even_if_that_was_shed_while_it_waited() {
    let mut harness = cold(5000);
    let on = |name, step| steps(name, [SortedSet::op(&step)]);
    let score = |member: i64| SortedSetStep::Score(member.into());
    // Part of one set is in memory and all of another, so the pop is the only step to be tried.
    run(&mut harness, on_set((0..2000).map(score)));
    run(&mut harness, on("b2", add(0..2000)));
    let holder = harness.prepare("SET a 1, SET b3 1");
    let blocked = steps("b3", [Op::Delete { field: None }]);
    let pop = on_set([Pop { from: Lowest, count: 1 }]);
    let ticket = send(&mut harness, [pop, on("b2", Count(Span::ALL)), blocked].concat());

    // Both shed their rows. The next trial has two steps, and so leaves the first one's memo in place.
    harness.shard('b').leader.set_memory(0);
    harness.pass(100);
    harness.shard('b').leader.set_memory(16 << 20);
    assert!(!harness.is_answered(ticket));
    harness.decide(&holder);
    assert_eq!(outputs(&mut harness, ticket)[0], listed([0]));
    harness.fail_over('b');
    assert_eq!(run(&mut harness, on_set([score(0)])), [Output::Nil]);
}

#[test]
fn removing_a_range_costs_what_goes_or_what_stays_and_is_refused_at_once_if_both_are_many() {
    let size = 2 * MAX_REMOVED as i64 + 10;
    let mut harness = cold(size);
    assert_eq!(harness.run("EXPIRE b1"), "ok");
    let half = on_set([RemoveSpan(Span::Ranks(0, size / 2))]);
    assert_eq!(run(&mut harness, half), [Output::Failed(Reason::TooLarge)]);

    // A new leader replays this from its intent.
    harness.delay(Kind::Resolve);
    let most = with_anchor(on_set([RemoveSpan(Span::Ranks(2, -101))]));
    assert_eq!(run(&mut harness, most), [Output::Integer(size - 102)]);
    assert!(harness.shard('b').loaded_bytes < 10_000, "{}", harness.shard('b').loaded_bytes);
    harness.fail_over('b');
    harness.allow(Kind::Resolve);
    let asked = [list(Lowest, 0, 999), Rank(Lowest, 2.into()), Rank(Lowest, (size - 1).into())];
    let expected = [listed((0..2).chain(size - 100..size)), Output::Nil, Output::Integer(101)];
    for _ in 0..2 {
        assert_eq!(run(&mut harness, on_set(asked.clone())), expected);
        assert_eq!(harness.run("TTL b1"), format!("integer({})", i64::MAX));
        harness.fail_over('b');
    }
    harness.run("DEL b1");
}

#[test]
fn it_leaves_no_row_behind_its_last_member() {
    let mut harness = cold(20_000);
    for from in [Lowest, Highest].repeat(10) {
        run(&mut harness, on_set([Pop { from, count: 1000 }]));
    }
    assert_eq!(harness.run("SET b1.f 1"), "ok");
}

#[test]
fn a_backup_that_is_taken_while_it_changes_restores_it_whole() {
    for is_rebuilt in [false, true] {
        let mut harness = cold(12_000);
        let (mut backup, mut next) = (Backup::begin(&mut harness), 12_000);
        while backup.copy.bookmark().is_some() {
            backup.copy_page(&mut harness);
            let last = if is_rebuilt && next == 12_400 { 11_000 } else { 90 };
            run(&mut harness, on_set([RemoveSpan(Span::Ranks(5, last)), add(next..next + 200)]));
            next += 200;
            harness.fail_over('b');
        }
        let entries = backup.entries(&mut harness);
        harness.pass(6000);
        let asked = || on_set([Count(Span::ALL), Rank(Highest, 3.into()), list(Lowest, 0, 99_999)]);
        assert_eq!(run(&mut restore(entries), asked()), run(&mut harness, asked()));
    }
}
