//! One story each. Node 0 leads when a story begins, and nodes 3 and 4 are blank.

use tallyport_model::{
    ReplicaId, coverage,
    disk::LogPressure,
    disk::Position,
    replication::{Body, Credibility, Health, Message, RecoveryState},
};

use crate::{
    disk::Disk,
    harness::{Harness, STEP_MS, replica},
};

fn reached(path: &str) -> bool {
    coverage::take().contains_key(format!("replication: {path}").as_str())
}

#[test]
fn commits_resume_within_two_seconds_of_a_leaders_death() {
    for seed in 0..200 {
        let mut harness = Harness::seeded(seed);
        harness.write(3);
        harness.kill(0);
        harness.write(1);
    }
}

#[test]
fn a_whole_group_restarts_within_a_second() {
    for seed in 0..50 {
        let mut harness = Harness::seeded(seed);
        harness.write(40);
        (0..3).for_each(|node| harness.restart(node));
        harness.within(1000, |harness| harness.leader().is_some());
    }
}

#[test]
fn a_follower_catches_up_gently_unless_its_group_is_waiting_for_it() {
    for needed in [false, true] {
        let mut harness = Harness::new();
        harness.kill(2);
        harness.value = vec![0; 8 << 10];
        harness.write(256);
        harness.value.clear();
        harness.write(100);
        let missed = harness.report(0).last_index;
        harness.tuning.backlog_bytes = 16 << 20;
        harness.restart(2);
        if needed {
            harness.kill(1);
        }
        let mut catches_up_within = |millis| {
            for _ in 0..millis / STEP_MS {
                harness.propose(0);
                harness.step();
            }
            harness.report(2).last_index >= missed
        };
        assert_eq!(catches_up_within(800), needed);
        assert!(catches_up_within(2000));
    }
}

#[test]
fn an_entry_costs_four_messages_and_one_write_each() {
    let mut harness = Harness::new();
    harness.write(200);
    let (messages, writes) = (harness.messages_sent, harness.nodes[1].disk.log_writes);
    harness.write(200);
    assert_eq!(harness.messages_sent - messages, 4 * 200);
    assert_eq!(harness.nodes[1].disk.log_writes - writes, 200);
    // The commit index gets one write of its own, once the log is quiet.
    harness.run(1000);
    assert_eq!(harness.nodes[1].disk.log_writes - writes, 200 + 1);
}

#[test]
fn a_round_costs_two_messages_and_outlives_its_usual_follower() {
    for dead in [1, 2] {
        let mut harness = Harness::new();
        harness.run(60);
        let messages = harness.messages_sent;
        harness.confirm(0);
        harness.within(10, |harness| harness.nodes[0].confirmed == 1);
        assert_eq!(harness.messages_sent - messages, 2);
        harness.kill(dead);
        harness.confirm(0);
        harness.within(20, |harness| harness.nodes[0].confirmed == 2);
    }
}

#[test]
fn a_deposed_leader_cannot_confirm() {
    let mut harness = Harness::new();
    harness.nodes[0].paused = true;
    harness.within(2000, |harness| harness.leader() != Some(0));
    // It wakes, and can ask, but the news of the election has been lost.
    let transferee = harness.leader().unwrap();
    harness.cuts.insert((transferee, 0));
    harness.lose_messages();
    harness.nodes[0].paused = false;
    harness.confirm(0);
    harness.within(2000, |harness| harness.nodes[0].leads.is_none());
    assert_eq!(harness.nodes[0].confirmed, 0);
}

#[test]
fn a_leader_ack_confirms_only_a_leader_that_has_no_successor() {
    let mut harness = Harness::new();
    let [own, follower] = [0, 1].map(|node| harness.group(node).leader_ack().unwrap());
    assert!(harness.is_confirmed_by(0, follower) && !harness.is_confirmed_by(0, own));
    harness.nodes[0].paused = true;
    harness.within(2000, |harness| harness.leader() != Some(0));
    let later = harness.group(1).leader_ack().unwrap();
    assert!(!harness.is_confirmed_by(0, later));
    // A disk that may have forgotten a later term vouches for nobody.
    harness.kill(2);
    harness.restart(2);
    assert_eq!(harness.group(2).leader_ack(), None);
}

#[test]
fn a_leader_relies_on_no_ack_but_a_responsive_voters_that_makes_a_majority() {
    let mut harness = Harness::new();
    let relies_on =
        |harness: &mut Harness, node| harness.group(0).required_ack(replica(node).node()).is_some();
    harness.group(0).defer_promotion(true);
    harness.set_target(&[0, 1, 2, 3, 4], None);
    harness.within(5000, |harness| harness.report(0).caught_up.contains(&replica(3)));
    assert!(relies_on(&mut harness, 1) && !relies_on(&mut harness, 3), "a learner has no vote");
    harness.kill(2);
    harness.within(1000, |harness| !relies_on(harness, 2));
    harness.group(0).defer_promotion(false);
    harness.restart(2);
    harness.within(5000, |harness| harness.report(0).membership.voters.len() == 5);
    assert!(!relies_on(&mut harness, 1), "two of five are no majority");
}

#[test]
fn a_leader_that_cannot_hear_or_cannot_speak_is_replaced() {
    for cuts in [[(1, 0), (2, 0)], [(0, 1), (0, 2)]] {
        let mut harness = Harness::new();
        harness.cuts.extend(cuts);
        harness.within(3000, |harness| harness.leader().is_some_and(|leader| leader != 0));
        harness.write(5);
    }
}

#[test]
fn a_follower_cut_off_from_the_leader_alone_unseats_nobody() {
    let mut harness = Harness::new();
    let term = harness.report(0).term;
    harness.cuts.extend([(0, 2), (2, 0)]);
    harness.run(5000);
    harness.cuts.clear();
    harness.run(1000);
    assert_eq!(harness.nodes[0].leads, Some(term));
}

#[test]
fn a_follower_catches_up_from_the_log_on_disk() {
    let mut harness = Harness::new();
    harness.kill(2);
    harness.write(300);
    harness.restart(2);
    harness.within(2000, |harness| harness.has_everything(2));
    assert!(!reached("snapshot begun"));
}

/// Node 2 is half-way through a snapshot, which the leader's trimmed log has made necessary.
fn harness_in_mid_snapshot() -> Harness {
    let mut harness = Harness::new();
    harness.kill(2);
    harness.write(300);
    harness.trim(0);
    harness.trim(1);
    harness.run(100);
    harness.restart(2);
    harness.within(2000, |harness| harness.nodes[2].disk.engine.rows.len() > 100);
    assert_eq!(harness.report(2).health, Health::Empty);
    harness
}

#[test]
fn one_snapshot_is_enough_while_the_log_is_written_and_trimmed() {
    let mut harness = harness_in_mid_snapshot();
    coverage::take();
    for _ in 0..100 {
        harness.write(1);
        harness.trim(0);
    }
    harness.within(1000, |harness| harness.has_everything(2));
    assert!(!reached("snapshot begun"));
}

#[test]
fn a_log_that_takes_the_last_room_is_kept_for_no_follower() {
    let mut harness = harness_in_mid_snapshot();
    harness.nodes[2].disk.engine_stalled = true;
    harness.write(50);
    harness.run(500);
    let committed = harness.report(0).committed;
    harness.nodes[0].disk.log_pressure = LogPressure::Critical;
    harness.trim(0);
    harness.run(100);
    assert!(harness.report(0).first_index > committed);
    harness.nodes[2].disk.engine_stalled = false;
    harness.within(5000, |harness| harness.has_everything(2));
}

#[test]
fn a_large_log_is_kept_for_a_slow_snapshot_and_for_the_catching_up_after_it() {
    let mut harness = harness_in_mid_snapshot();
    coverage::take();
    harness.nodes[0].disk.log_pressure = LogPressure::High;
    for round in 0..200 {
        harness.nodes[2].disk.engine_stalled = round < 50;
        harness.write(1);
        harness.run(100);
        harness.trim(0);
    }
    harness.within(1000, |harness| harness.has_everything(2));
    assert!(!reached("snapshot begun"));
}

#[test]
fn a_large_log_is_not_kept_for_a_follower_that_is_losing_ground() {
    for (pressure, is_kept) in [(LogPressure::Low, true), (LogPressure::High, false)] {
        let mut harness = Harness::new();
        harness.write(1);
        harness.run(500);
        harness.nodes[0].disk.log_pressure = pressure;
        harness.nodes[2].disk.log_stalled = true;
        let needed = harness.report(2).last_index + 1;
        for _ in 0..50 {
            harness.write(1);
            harness.run(100);
            harness.trim(0);
        }
        assert_eq!(harness.report(0).first_index <= needed, is_kept);
    }
}

#[test]
fn but_it_is_kept_for_one_that_has_only_just_fallen_behind() {
    let mut harness = Harness::new();
    harness.write(1);
    harness.run(10_000);
    harness.nodes[0].disk.log_pressure = LogPressure::High;
    harness.nodes[2].disk.log_stalled = true;
    let needed = harness.report(2).last_index + 1;
    for _ in 0..5 {
        harness.write(1);
        harness.run(100);
        harness.trim(0);
    }
    assert!(harness.report(0).first_index <= needed);
}

#[test]
fn nor_does_a_large_log_grow_for_a_follower_that_keeps_catching_up_and_stalling() {
    for stall in [2, 20, 60] {
        let mut harness = Harness::new();
        harness.nodes[0].disk.log_pressure = LogPressure::High;
        for round in 0..300 {
            harness.nodes[2].disk.log_stalled = round % (stall + 5) < stall;
            harness.write(1);
            harness.run(100);
            harness.trim(0);
            let report = harness.report(0);
            // This is four seconds of writes.
            assert!(report.last_index < report.first_index + 40, "{stall} {round}: {report:?}");
        }
    }
}

#[test]
fn the_log_is_kept_for_a_slow_snapshot() {
    let mut harness = harness_in_mid_snapshot();
    coverage::take();
    harness.nodes[2].disk.engine_stalled = true;
    for _ in 0..200 {
        harness.write(1);
        harness.trim(0);
    }
    harness.nodes[2].disk.engine_stalled = false;
    harness.within(2000, |harness| harness.has_everything(2));
    assert!(!reached("snapshot begun"));
}

#[test]
fn a_snapshot_survives_a_crash_before_the_old_log_is_discarded() {
    let mut harness = harness_in_mid_snapshot();
    harness.nodes[2].disk.log_stalled = true;
    harness.within(1000, |harness| harness.report(2).health != Health::Empty);
    harness.restart(2);
    assert!(reached("crashed while replacing its log"));
    harness.kill(1);
    harness.write(5);
}

#[test]
fn a_snapshot_survives_a_crash_at_both_ends() {
    let mut harness = harness_in_mid_snapshot();
    harness.trim(2);
    harness.restart(2);
    harness.kill(0);
    // Node 1 needs the vote of the half-copied replica, and then its log.
    harness.within(4000, |harness| harness.leader() == Some(1) && harness.has_everything(2));
}

/// The leader dies just after node 2 has been emptied to make room for a copy.
fn restart_node_1_and_have_it_fill_node_2(harness: &mut Harness) {
    harness.run(100);
    harness.kill(2);
    harness.write(300);
    harness.trim(0);
    harness.run(100);
    harness.restart(2);
    harness.within(2000, |harness| harness.report(2).health == Health::Empty);
    harness.run(10);
    harness.trim(2);
    harness.kill(0);
    harness.nodes[1].disk.forget_commit();
    (1..3).for_each(|node| harness.restart(node));
    harness.within(4000, |harness| harness.leader() == Some(1) && harness.has_everything(2));
}

#[test]
fn a_leader_with_older_rows_than_an_empty_followers_log_still_fills_it() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(500);
    harness.trim(1);
    harness.write(50);
    harness.run(500);
    harness.trim(2);
    // Node 1 never flushes again, so a restart takes its rows back to before node 2's log.
    restart_node_1_and_have_it_fill_node_2(&mut harness);
    assert!(reached("snapshot outdated"));
}

#[test]
fn a_leader_with_no_rows_yet_still_fills_an_empty_follower() {
    let mut harness = Harness::new();
    harness.write(50);
    harness.run(500);
    harness.trim(2);
    // Node 1 never flushes, so a restart takes its rows back to the origin.
    restart_node_1_and_have_it_fill_node_2(&mut harness);
}

#[test]
fn a_group_moves_off_its_leader_while_it_commits() {
    let mut harness = Harness::new();
    harness.write(50);
    harness.set_target(&[2, 3, 4], Some(4));
    harness.write(1000);
    harness.within(1000, |harness| harness.is_settled() && harness.leader() == Some(4));
}

#[test]
fn a_move_resumes_after_everyone_crashes_in_the_joint_state() {
    let mut harness = Harness::new();
    harness.set_target(&[1, 2, 3], None);
    harness.within(3000, |harness| !harness.report(0).membership.outgoing.is_empty());
    (0..4).for_each(|node| harness.restart(node));
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_dead_newcomer_is_never_made_a_voter() {
    let mut harness = Harness::new();
    harness.kill(3);
    harness.set_target(&[0, 1, 3], None);
    harness.run(5000);
    assert_eq!(harness.report(0).membership.voters, [0, 1, 2].map(replica));
}

#[test]
fn the_lead_is_not_pressed_on_a_replica_that_keeps_dying() {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 2], Some(1));
    let mut reigns = 0;
    for _ in 0..600 {
        harness.run(100);
        if harness.leader() == Some(1) {
            reigns += 1;
            harness.restart(1);
        }
    }
    assert!((2..=10).contains(&reigns), "{reigns} reigns in a minute");
}

#[test]
fn a_leader_whose_log_stalls_commits_through_the_others_and_hands_over() {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 2], Some(0));
    harness.nodes[0].disk.log_stalled = true;
    harness.write(5);
    harness.within(1500, |harness| harness.leader().is_some_and(|leader| leader != 0));
    harness.nodes[0].disk.log_stalled = false;
    harness.within(8000, |harness| harness.leader() == Some(0));
}

#[test]
fn a_leader_whose_disk_fills_hands_over() {
    let mut harness = Harness::new();
    harness.group(0).set_disk_full(true);
    harness.within(1000, |harness| harness.leader().is_some_and(|leader| leader != 0));
    harness.write(5);
    harness.group(0).set_disk_full(false);
    harness.within(1000, |harness| harness.has_everything(0));
}

#[test]
fn a_group_is_full_while_a_majority_is() {
    let mut harness = Harness::new();
    for full in [true, false] {
        (1..3).for_each(|node| harness.group(node).set_disk_full(full));
        harness.within(500, |harness| harness.group(0).is_full() == full);
        harness.write(1);
    }
}

#[test]
fn a_follower_whose_engine_stalls_stops_taking_entries() {
    let mut harness = Harness::new();
    harness.nodes[2].disk.engine_stalled = true;
    harness.write(600);
    assert!(harness.report(2).last_index < 300);
    harness.nodes[2].disk.engine_stalled = false;
    harness.within(3000, |harness| harness.has_everything(2));
}

#[test]
fn a_leader_proves_a_disk_old() {
    let mut harness = Harness::new();
    let copy = harness.nodes[2].disk.clone();
    harness.write(5);
    harness.restore(2, copy);
    harness.within(100, |harness| harness.nodes[2].found_old);
}

#[test]
fn a_heartbeat_proves_a_disk_old_when_the_inquiry_goes_unheard() {
    let mut harness = Harness::new();
    let copy = harness.nodes[2].disk.clone();
    harness.write(5);
    harness.cuts.insert((2, 0));
    harness.restore(2, copy);
    harness.within(400, |harness| harness.nodes[2].found_old);
}

#[test]
fn a_witness_is_not_held_to_entries_that_it_never_wrote() {
    let mut harness = Harness::new();
    harness.kill(1);
    harness.kill(2);
    harness.nodes[0].disk.log_stalled = true;
    harness.propose(0);
    harness.run(10);
    harness.restart(2);
    harness.run(10);
    harness.restart(0);
    harness.write(1);
}

/// A replica with evidence soon forgets its witnesses, so only one without it reaches the rule.
#[test]
fn nor_by_a_replica_that_has_lost_its_evidence() {
    let mut harness = Harness::new();
    harness.kill(1);
    harness.kill(2);
    harness.nodes[0].disk.log_stalled = true;
    harness.propose(0);
    harness.run(10);
    harness.reboot(2);
    harness.run(10);
    harness.restart(0);
    harness.restart(1);
    harness.within(10_000, |harness| harness.leader().is_some());
    harness.write(1);
}

/// Rows have been committed by nodes 0 and 2 alone; then 0 has died, and 2 has forgotten them.
fn harness_with_one_dead_witness() -> Harness {
    let mut harness = Harness::new();
    harness.run(20);
    let copy = harness.nodes[2].disk.clone();
    harness.isolate(1);
    harness.write(5);
    harness.kill(0);
    harness.cuts.clear();
    harness.restore(2, copy);
    harness
}

#[test]
fn a_restored_disk_waits_for_the_only_witness() {
    let mut harness = harness_with_one_dead_witness();
    harness.run(10_000);
    assert!(harness.report(2).silent);
    harness.restart(0);
    harness.within(3000, |harness| harness.is_settled());
}

#[test]
fn a_restored_disk_holds_out_for_a_better_log_though_its_witness_has_died_since() {
    let mut harness = harness_with_one_dead_witness();
    harness.restart(0);
    harness.within(3000, |harness| !harness.report(2).silent);
    harness.kill(0);
    harness.run(20_000);
    assert!(harness.nodes.iter().all(|node| node.leads.is_none()));
}

/// As above, but the dead witness is node 3, which joined after node 2's disk was copied.
fn harness_with_a_dead_newcomer(mut harness: Harness, copy: Disk) -> Harness {
    harness.set_target(&[1, 2, 3], Some(3));
    harness.within(5000, |harness| harness.is_settled() && harness.leader() == Some(3));
    harness.write(1);
    harness.isolate(1);
    harness.write(5);
    harness.kill(3);
    harness.cuts.clear();
    harness.restore(2, copy);
    harness
}

#[track_caller]
fn waits_for_the_newcomer(mut harness: Harness) {
    harness.run(10_000);
    assert!(harness.report(2).silent);
    harness.restart(3);
    harness.within(3000, |harness| harness.is_settled());
}

#[test]
fn a_restored_disk_waits_for_a_witness_that_joined_after_it_was_copied() {
    let harness = Harness::new();
    let copy = harness.nodes[2].disk.clone();
    waits_for_the_newcomer(harness_with_a_dead_newcomer(harness, copy));
}

#[test]
fn a_witness_that_is_replaying_its_log_cannot_say_who_votes() {
    let mut harness = Harness::new();
    let copy = harness.nodes[2].disk.clone();
    harness.write(40);
    let mut harness = harness_with_a_dead_newcomer(harness, copy);
    // Their engines go back to before the move, and they answer before they have replayed it.
    (0..2).for_each(|node| harness.restart(node));
    waits_for_the_newcomer(harness);
}

#[test]
fn nor_can_a_restored_disk_that_is_replaying_its_own() {
    let mut harness = Harness::new();
    harness.write(40);
    harness.set_target(&[1, 2, 3], Some(3));
    harness.within(5000, |harness| harness.is_settled() && harness.leader() == Some(3));
    harness.write(1);
    harness.run(20);
    let copy = harness.nodes[2].disk.clone();
    harness.isolate(1);
    harness.write(5);
    harness.kill(3);
    harness.cuts.clear();
    harness.restore(2, copy);
    waits_for_the_newcomer(harness);
}

#[test]
fn a_newcomer_that_is_replaying_its_promotion_is_still_a_witness() {
    for seed in 0..20 {
        let harness = Harness::seeded(seed);
        let copy = harness.nodes[2].disk.clone();
        let mut harness = harness_with_a_dead_newcomer(harness, copy);
        harness.restart(3);
        harness.within(1000, |harness| !harness.report(2).silent);
        harness.restart(3);
        harness.nodes[3].disk.log_stalled = true;
        harness.run(5000);
        harness.nodes[3].disk.log_stalled = false;
        harness.within(3000, |harness| harness.is_settled());
    }
}

/// Node 2 is the only voter. Returns a copy of its disk too.
fn harness_with_one_voter() -> (Harness, Disk) {
    let mut harness = Harness::new();
    harness.set_target(&[2], Some(2));
    harness.within(5000, |harness| harness.is_settled());
    harness.write(1);
    let copy = harness.nodes[2].disk.clone();
    (harness, copy)
}

#[test]
fn a_disk_restored_to_when_it_was_the_only_voter_does_not_elect_itself() {
    let (mut harness, copy) = harness_with_one_voter();
    harness.set_target(&[2, 3, 4], Some(3));
    harness.within(5000, |harness| harness.is_settled() && harness.leader() == Some(3));
    harness.write(5);
    harness.isolate(2);
    harness.restore(2, copy);
    harness.run(10_000);
    assert!(harness.report(2).silent);
    harness.cuts.clear();
    harness.within(1000, |harness| harness.nodes[2].found_old);
}

#[test]
fn the_only_voter_restarts_by_itself_and_reboots_on_its_operators_word() {
    let (mut harness, _) = harness_with_one_voter();
    harness.restart(2);
    harness.write(1);
    harness.reboot(2);
    harness.run(10_000);
    assert!(harness.report(2).silent);
    harness.rebuild_from(&[2]);
    harness.write(1);
}

#[test]
fn a_replica_that_has_never_had_a_log_does_not_vote() {
    let mut harness = Harness::new();
    harness.isolate(3);
    let (from, last, before) = (replica(0), Position { term: 2, index: 2 }, harness.votes_granted);
    let body = Body::RequestVote { pre_vote: false, invited: false, last, commit: last };
    let message = Message::new(from, replica(3), 9, Health::Fit, body);
    harness.group(3).receive(from.node(), message);
    harness.run(10);
    assert_eq!(harness.votes_granted, before);
}

#[test]
fn a_replica_without_a_log_does_not_vote_even_after_its_silence_has_ended() {
    let mut harness = Harness::new();
    harness.nodes[3].disk.engine_stalled = true;
    harness.set_target(&[0, 1, 3], None);
    harness.within(2000, |harness| !harness.report(3).silent);
    harness.isolate(3);
    harness.run(2000);
    assert_eq!(harness.report(3).last_index, 0);
    // Only its own lack of a log speaks against a candidate whose log is better than any witness's.
    let (from, last, before) = (replica(0), Position { term: 2, index: 99 }, harness.votes_granted);
    let body = Body::RequestVote { pre_vote: false, invited: false, last, commit: last };
    let message = Message::new(from, replica(3), harness.report(3).term + 1, Health::Fit, body);
    harness.group(3).receive(from.node(), message);
    harness.run(10);
    assert_eq!(harness.votes_granted, before);
}

#[test]
fn an_old_disk_elects_no_log_shorter_than_a_witnesses() {
    for seed in 0..20 {
        let mut harness = harness_with_one_dead_witness();
        harness.rng.seed(seed);
        harness.restart(0);
        harness.within(3000, |harness| harness.leader() == Some(0));
    }
}

#[test]
fn a_restarted_replica_votes_in_no_term_that_has_begun() {
    let mut harness = Harness::new();
    harness.isolate(2);
    harness.reboot(2);
    let last = Position { term: 2, index: 2 };
    let request_vote = Body::RequestVote { pre_vote: false, invited: false, last, commit: last };
    let send = |harness: &mut Harness, from, term, body| {
        let message = Message::new(replica(from), replica(2), term, Health::Fit, body);
        harness.group(2).receive(replica(from).node(), message);
    };
    send(&mut harness, 0, 9, request_vote.clone());
    for granted in [false, true, true] {
        let nonce = harness.sent_once_written(2).into_iter().map(|message| match message.body {
            Body::RecoveryRequest { nonce, .. } => nonce,
            _ => panic!("it is silent"),
        });
        let nonce = nonce.collect::<Vec<_>>().pop().expect("it asks");
        let state = RecoveryState {
            last,
            electable: true,
            granted,
            grants: [].into(),
            accepted: None,
            membership: None,
            credibility: Credibility::Current,
        };
        for from in 0..2 {
            send(&mut harness, from, 9, Body::RecoveryResponse { nonce, state: state.clone() });
        }
    }
    let mut votes_for = |from, term, body: &Body| {
        let before = harness.votes_granted;
        send(&mut harness, from, term, body.clone());
        harness.run(10);
        harness.votes_granted - before
    };
    assert_eq!(votes_for(0, 9, &request_vote), 0, "it may have voted for node 1");
    assert_eq!(votes_for(0, 10, &request_vote), 1);
}

#[test]
fn one_dead_and_one_restarted_replica_do_not_stop_the_group() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.kill(0);
    harness.restart(1);
    harness.write(1);
}

#[test]
fn a_restored_disk_is_cleared_though_the_voters_that_it_lists_are_gone() {
    let mut harness = Harness::new();
    let copy = harness.nodes[2].disk.clone();
    harness.set_target(&[2, 3, 4], Some(3));
    harness.within(5000, |harness| harness.is_settled() && harness.leader() == Some(3));
    (0..3).for_each(|node| harness.kill(node));
    // A new term, whose leader has never heard from node 2 and so cannot prove its disk old.
    (3..5).for_each(|node| harness.restart(node));
    harness.write(1);
    harness.restore(2, copy);
    harness.within(3000, |harness| harness.is_settled());
}

#[test]
fn a_move_that_is_reported_done_needs_the_old_voters_no_more() {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 3], Some(0));
    harness.within(3000, |harness| harness.is_settled());
    [0, 2].into_iter().for_each(|node| harness.kill(node));
    [1, 3].into_iter().for_each(|node| harness.restart(node));
    harness.within(3000, |harness| harness.leader().is_some());
}

#[test]
fn a_group_that_is_reported_to_have_grown_to_three_can_lose_its_leader() {
    let mut harness = Harness::new();
    for voters in [&[0, 1][..], &[0, 1, 3]] {
        harness.set_target(voters, Some(0));
        harness.within(3000, |harness| harness.is_settled());
    }
    harness.kill(0);
    [1, 3].into_iter().for_each(|node| harness.restart(node));
    harness.within(3000, |harness| harness.leader().is_some());
}

#[test]
fn a_leader_can_leave_under_a_steady_load_though_no_follower_keeps_entries_in_memory() {
    let mut harness = Harness::new();
    harness.tuning.tail_bytes = 0;
    (1..4).for_each(|node| harness.restart(node));
    harness.set_target(&[1, 2, 3], None);
    for _ in 0..250 {
        harness.propose(0);
        harness.run(20);
    }
    assert_ne!(harness.leader(), Some(0));
}

#[test]
fn no_leader_goes_back_to_an_earlier_target_than_its_group_has_adopted() {
    let mut harness = Harness::new();
    // Only the leader hears that a move to node 3 was called off.
    harness.group(0).set_target_generation(2);
    harness.within(1000, |harness| harness.report(0).membership.generation == 2);
    harness.kill(0);
    harness.set_target(&[1, 2, 3], None);
    for node in [1, 2] {
        harness.restart(node);
        harness.group(node).set_target_generation(1);
    }
    harness.run(5000);
    let leader = harness.leader().unwrap();
    assert!(!harness.report(leader).membership.contains(replica(3)));

    harness.group(leader).set_target_generation(3);
    harness.within(3000, |harness| harness.is_settled());
}

#[test]
fn a_group_does_not_shrink_onto_a_follower_whose_log_has_just_hung() {
    let mut harness = Harness::new();
    harness.write(1);
    harness.run(1000);
    harness.nodes[2].disk.log_stalled = true;
    harness.set_target(&[0, 2], None);
    harness.group(0).set_target_generation(1);
    harness.run(2000);
    harness.write(1);
    harness.nodes[2].disk.log_stalled = false;
    harness.within(3000, |harness| harness.report(0).membership.voters == [replica(0), replica(2)]);
}

#[test]
fn a_voter_is_removed_before_its_replacement_on_the_same_node_is_waited_for() {
    let mut harness = Harness::new();
    harness.kill(2);
    let new = ReplicaId::new(replica(2).node(), 2);
    harness.group(0).set_target(&[replica(0), replica(1), new], None);
    harness.within(3000, |harness| harness.report(0).membership.learners == [new]);
    assert_eq!(harness.report(0).membership.voters, [replica(0), replica(1)]);
    harness.write(1);
}

#[test]
fn a_new_voter_that_a_majority_needs_beside_a_lost_one_can_crash_at_any_moment() {
    for millis in (0..200).step_by(4) {
        let mut harness = Harness::new();
        harness.write(1);
        harness.kill(2);
        harness.run(3000);
        harness.set_target(&[0, 2, 3], None);
        harness.within(5000, |harness| harness.report(3).last_index > 0);
        harness.run(millis);
        harness.kill(3);
        harness.run(3000);
        harness.restart(3);
        harness.within(10_000, |harness| harness.leader().is_some());
        harness.write(1);
    }
}

#[test]
fn a_lost_voter_goes_alone_if_the_target_needs_one_that_waits_for_its_answer() {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 2, 3, 4], None);
    harness.within(5000, |harness| harness.report(0).membership.voters.len() == 5);
    harness.write(1);
    harness.run(500);
    harness.kill(2);
    harness.reboot(1);
    harness.run(3000);
    let new = ReplicaId::new(replica(2).node(), 2);
    harness.group(0).set_target(&[replica(0), replica(1), new], None);
    harness.within(10_000, |harness| harness.report(0).membership.learners == [new]);
    assert_eq!(harness.report(0).membership.voters, [0, 1, 3, 4].map(replica));
    harness.write(1);
    harness.within(3000, |harness| harness.has_everything(1));
}
