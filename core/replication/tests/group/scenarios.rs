//! One story each. Node 0 leads when a story begins, and nodes 3 and 4 are blank.

use tallyport_model::{
    disk::LogPressure,
    disk::Position,
    probe,
    replication::{Body, Health, Message, RecoveryState},
};
use tallyport_replication::Effect;

use crate::{
    disk::Disk,
    harness::{Rig, STEP_MS, replica},
};

fn reached(path: &str) -> bool {
    probe::take().contains_key(format!("replication: {path}").as_str())
}

#[test]
fn commits_resume_within_two_seconds_of_a_leaders_death() {
    for seed in 0..200 {
        let mut rig = Rig::seeded(seed);
        rig.write(3);
        rig.kill(0);
        rig.write(1);
    }
}

#[test]
fn a_whole_group_restarts_within_a_second() {
    for seed in 0..50 {
        let mut rig = Rig::seeded(seed);
        rig.write(40);
        (0..3).for_each(|node| rig.restart(node));
        rig.within(1000, |rig| rig.leader().is_some());
    }
}

#[test]
fn a_follower_catches_up_gently_unless_its_group_is_waiting_for_it() {
    for needed in [false, true] {
        let mut rig = Rig::new();
        rig.kill(2);
        rig.value = vec![0; 8 << 10];
        rig.write(256);
        rig.value.clear();
        rig.write(100);
        let missed = rig.report(0).last_index;
        rig.tuning.backlog_bytes = 16 << 20;
        rig.restart(2);
        if needed {
            rig.kill(1);
        }
        let mut catches_up_within = |millis| {
            for _ in 0..millis / STEP_MS {
                rig.propose(0);
                rig.step();
            }
            rig.report(2).last_index >= missed
        };
        assert_eq!(catches_up_within(800), needed);
        assert!(catches_up_within(2000));
    }
}

#[test]
fn an_entry_costs_four_messages_and_one_write_each() {
    let mut rig = Rig::new();
    rig.write(200);
    let (messages, writes) = (rig.messages_sent, rig.nodes[1].disk.log_writes);
    rig.write(200);
    assert_eq!(rig.messages_sent - messages, 4 * 200);
    rig.run(1000);
    assert_eq!(rig.nodes[1].disk.log_writes - writes, 200);
}

#[test]
fn a_round_costs_two_messages_and_outlives_its_usual_follower() {
    for dead in [1, 2] {
        let mut rig = Rig::new();
        rig.run(60);
        let messages = rig.messages_sent;
        rig.confirm(0);
        rig.within(10, |rig| rig.nodes[0].confirmed == 1);
        assert_eq!(rig.messages_sent - messages, 2);
        rig.kill(dead);
        rig.confirm(0);
        rig.within(20, |rig| rig.nodes[0].confirmed == 2);
    }
}

#[test]
fn a_deposed_leader_cannot_confirm() {
    let mut rig = Rig::new();
    rig.nodes[0].paused = true;
    rig.within(2000, |rig| rig.leader() != Some(0));
    // It wakes, and can ask, but the news of the election has been lost.
    let heir = rig.leader().unwrap();
    rig.cuts.insert((heir, 0));
    rig.lose_messages();
    rig.nodes[0].paused = false;
    rig.confirm(0);
    rig.within(2000, |rig| rig.nodes[0].leads.is_none());
    assert_eq!(rig.nodes[0].confirmed, 0);
}

#[test]
fn a_voucher_confirms_only_a_leader_that_has_no_successor() {
    let mut rig = Rig::new();
    let [own, follower] = [0, 1].map(|node| rig.group(node).voucher().unwrap());
    assert!(rig.group(0).is_confirmed_by(follower) && !rig.group(0).is_confirmed_by(own));
    rig.nodes[0].paused = true;
    rig.within(2000, |rig| rig.leader() != Some(0));
    let later = rig.group(1).voucher().unwrap();
    assert!(!rig.group(0).is_confirmed_by(later));
    // A disk that may have forgotten a later term vouches for nobody.
    rig.kill(2);
    rig.restart(2);
    assert_eq!(rig.group(2).voucher(), None);
}

#[test]
fn a_leader_that_cannot_hear_or_cannot_speak_is_replaced() {
    for cuts in [[(1, 0), (2, 0)], [(0, 1), (0, 2)]] {
        let mut rig = Rig::new();
        rig.cuts.extend(cuts);
        rig.within(3000, |rig| rig.leader().is_some_and(|leader| leader != 0));
        rig.write(5);
    }
}

#[test]
fn a_follower_cut_off_from_the_leader_alone_unseats_nobody() {
    let mut rig = Rig::new();
    let term = rig.report(0).term;
    rig.cuts.extend([(0, 2), (2, 0)]);
    rig.run(5000);
    rig.cuts.clear();
    rig.run(1000);
    assert_eq!(rig.nodes[0].leads, Some(term));
}

#[test]
fn a_follower_catches_up_from_the_log_on_disk() {
    let mut rig = Rig::new();
    rig.kill(2);
    rig.write(300);
    rig.restart(2);
    rig.within(2000, |rig| rig.has_everything(2));
    assert!(!reached("snapshot begun"));
}

/// Node 2 is half-way through a snapshot, which the leader's trimmed log has made necessary.
fn rig_in_mid_snapshot() -> Rig {
    let mut rig = Rig::new();
    rig.kill(2);
    rig.write(300);
    rig.trim(0);
    rig.trim(1);
    rig.run(100);
    rig.restart(2);
    rig.within(2000, |rig| rig.nodes[2].disk.engine.rows.len() > 100);
    assert_eq!(rig.report(2).health, Health::Empty);
    rig
}

#[test]
fn one_snapshot_is_enough_while_the_log_is_written_and_trimmed() {
    let mut rig = rig_in_mid_snapshot();
    probe::take();
    for _ in 0..100 {
        rig.write(1);
        rig.trim(0);
    }
    rig.within(1000, |rig| rig.has_everything(2));
    assert!(!reached("snapshot begun"));
}

#[test]
fn a_log_that_takes_the_last_room_is_kept_for_no_follower() {
    let mut rig = rig_in_mid_snapshot();
    rig.nodes[2].disk.engine_stalled = true;
    rig.write(50);
    rig.run(500);
    let committed = rig.report(0).committed;
    rig.nodes[0].disk.log_pressure = LogPressure::Critical;
    rig.trim(0);
    rig.run(100);
    assert!(rig.report(0).first_index > committed);
    rig.nodes[2].disk.engine_stalled = false;
    rig.within(5000, |rig| rig.has_everything(2));
}

#[test]
fn a_large_log_is_kept_for_a_slow_snapshot_and_for_the_catching_up_after_it() {
    let mut rig = rig_in_mid_snapshot();
    probe::take();
    rig.nodes[0].disk.log_pressure = LogPressure::High;
    for round in 0..200 {
        rig.nodes[2].disk.engine_stalled = round < 50;
        rig.write(1);
        rig.run(100);
        rig.trim(0);
    }
    rig.within(1000, |rig| rig.has_everything(2));
    assert!(!reached("snapshot begun"));
}

#[test]
fn a_large_log_is_not_kept_for_a_follower_that_is_losing_ground() {
    for (pressure, is_kept) in [(LogPressure::Low, true), (LogPressure::High, false)] {
        let mut rig = Rig::new();
        rig.write(1);
        rig.run(500);
        rig.nodes[0].disk.log_pressure = pressure;
        rig.nodes[2].disk.log_stalled = true;
        let needed = rig.report(2).last_index + 1;
        for _ in 0..50 {
            rig.write(1);
            rig.run(100);
            rig.trim(0);
        }
        assert_eq!(rig.report(0).first_index <= needed, is_kept);
    }
}

#[test]
fn the_log_is_kept_for_a_slow_snapshot() {
    let mut rig = rig_in_mid_snapshot();
    probe::take();
    rig.nodes[2].disk.engine_stalled = true;
    for _ in 0..200 {
        rig.write(1);
        rig.trim(0);
    }
    rig.nodes[2].disk.engine_stalled = false;
    rig.within(2000, |rig| rig.has_everything(2));
    assert!(!reached("snapshot begun"));
}

#[test]
fn a_snapshot_survives_a_crash_before_the_old_log_is_discarded() {
    let mut rig = rig_in_mid_snapshot();
    rig.nodes[2].disk.log_stalled = true;
    rig.within(1000, |rig| rig.report(2).health != Health::Empty);
    rig.restart(2);
    assert!(reached("crashed while replacing its log"));
    rig.kill(1);
    rig.write(5);
}

#[test]
fn a_snapshot_survives_a_crash_at_both_ends() {
    let mut rig = rig_in_mid_snapshot();
    rig.trim(2);
    rig.restart(2);
    rig.kill(0);
    // Node 1 needs the vote of the half-copied replica, and then its log.
    rig.within(4000, |rig| rig.leader() == Some(1) && rig.has_everything(2));
}

/// The leader dies just after node 2 has been emptied to make room for a copy.
fn restart_node_1_and_have_it_fill_node_2(rig: &mut Rig) {
    rig.run(100);
    rig.kill(2);
    rig.write(300);
    rig.trim(0);
    rig.run(100);
    rig.restart(2);
    rig.within(2000, |rig| rig.report(2).health == Health::Empty);
    rig.run(10);
    rig.trim(2);
    rig.kill(0);
    (1..3).for_each(|node| rig.restart(node));
    rig.within(4000, |rig| rig.leader() == Some(1) && rig.has_everything(2));
}

#[test]
fn a_leader_with_older_rows_than_an_empty_followers_log_still_fills_it() {
    let mut rig = Rig::new();
    rig.write(5);
    rig.run(500);
    rig.trim(1);
    rig.write(50);
    rig.run(500);
    rig.trim(2);
    // Node 1 never flushes again, so a restart takes its rows back to before node 2's log.
    restart_node_1_and_have_it_fill_node_2(&mut rig);
    assert!(reached("snapshot outdated"));
}

#[test]
fn a_leader_with_no_rows_yet_still_fills_an_empty_follower() {
    let mut rig = Rig::new();
    rig.write(50);
    rig.run(500);
    rig.trim(2);
    // Node 1 never flushes, so a restart takes its rows back to the origin.
    restart_node_1_and_have_it_fill_node_2(&mut rig);
}

#[test]
fn a_group_moves_off_its_leader_while_it_commits() {
    let mut rig = Rig::new();
    rig.write(50);
    rig.set_target(&[2, 3, 4], Some(4));
    rig.write(1000);
    rig.within(1000, |rig| rig.is_settled() && rig.leader() == Some(4));
}

#[test]
fn a_move_resumes_after_everyone_crashes_in_the_joint_state() {
    let mut rig = Rig::new();
    rig.set_target(&[1, 2, 3], None);
    rig.within(3000, |rig| !rig.report(0).membership.outgoing.is_empty());
    (0..4).for_each(|node| rig.restart(node));
    rig.within(5000, |rig| rig.is_settled());
}

#[test]
fn a_dead_newcomer_is_never_made_a_voter() {
    let mut rig = Rig::new();
    rig.kill(3);
    rig.set_target(&[0, 1, 3], None);
    rig.run(5000);
    assert_eq!(rig.report(0).membership.voters, [0, 1, 2].map(replica));
}

#[test]
fn the_lead_is_not_pressed_on_a_replica_that_keeps_dying() {
    let mut rig = Rig::new();
    rig.set_target(&[0, 1, 2], Some(1));
    let mut reigns = 0;
    for _ in 0..600 {
        rig.run(100);
        if rig.leader() == Some(1) {
            reigns += 1;
            rig.restart(1);
        }
    }
    assert!((2..=10).contains(&reigns), "{reigns} reigns in a minute");
}

#[test]
fn a_leader_whose_log_stalls_commits_through_the_others_and_hands_over() {
    let mut rig = Rig::new();
    rig.set_target(&[0, 1, 2], Some(0));
    rig.nodes[0].disk.log_stalled = true;
    rig.write(5);
    rig.within(1500, |rig| rig.leader().is_some_and(|leader| leader != 0));
    rig.nodes[0].disk.log_stalled = false;
    rig.within(8000, |rig| rig.leader() == Some(0));
}

#[test]
fn a_leader_whose_disk_fills_hands_over() {
    let mut rig = Rig::new();
    rig.group(0).set_disk_full(true);
    rig.within(1000, |rig| rig.leader().is_some_and(|leader| leader != 0));
    rig.write(5);
    rig.group(0).set_disk_full(false);
    rig.within(1000, |rig| rig.has_everything(0));
}

#[test]
fn a_group_is_full_while_a_majority_is() {
    let mut rig = Rig::new();
    for full in [true, false] {
        (1..3).for_each(|node| rig.group(node).set_disk_full(full));
        rig.within(500, |rig| rig.group(0).is_full() == full);
        rig.write(1);
    }
}

#[test]
fn a_follower_whose_engine_stalls_stops_taking_entries() {
    let mut rig = Rig::new();
    rig.nodes[2].disk.engine_stalled = true;
    rig.write(600);
    assert!(rig.report(2).last_index < 300);
    rig.nodes[2].disk.engine_stalled = false;
    rig.within(3000, |rig| rig.has_everything(2));
}

#[test]
fn a_leader_proves_a_disk_old() {
    let mut rig = Rig::new();
    let copy = rig.nodes[2].disk.clone();
    rig.write(5);
    rig.restore(2, copy);
    rig.within(100, |rig| rig.nodes[2].found_old);
}

#[test]
fn a_heartbeat_proves_a_disk_old_when_the_inquiry_goes_unheard() {
    let mut rig = Rig::new();
    let copy = rig.nodes[2].disk.clone();
    rig.write(5);
    rig.cuts.insert((2, 0));
    rig.restore(2, copy);
    rig.within(400, |rig| rig.nodes[2].found_old);
}

#[test]
fn a_witness_is_not_held_to_entries_that_it_never_wrote() {
    let mut rig = Rig::new();
    rig.kill(1);
    rig.kill(2);
    rig.nodes[0].disk.log_stalled = true;
    rig.propose(0);
    rig.run(10);
    rig.restart(2);
    rig.run(10);
    rig.restart(0);
    rig.write(1);
}

/// Rows have been committed by nodes 0 and 2 alone; then 0 has died, and 2 has forgotten them.
fn rig_with_one_dead_witness() -> Rig {
    let mut rig = Rig::new();
    rig.run(20);
    let copy = rig.nodes[2].disk.clone();
    rig.isolate(1);
    rig.write(5);
    rig.kill(0);
    rig.cuts.clear();
    rig.restore(2, copy);
    rig
}

#[test]
fn a_restored_disk_waits_for_the_only_witness() {
    let mut rig = rig_with_one_dead_witness();
    rig.run(10_000);
    assert!(rig.report(2).silent);
    rig.restart(0);
    rig.within(3000, |rig| rig.is_settled());
}

#[test]
fn a_restored_disk_holds_out_for_a_better_log_though_its_witness_has_died_since() {
    let mut rig = rig_with_one_dead_witness();
    rig.restart(0);
    rig.within(3000, |rig| !rig.report(2).silent);
    rig.kill(0);
    rig.run(20_000);
    assert!(rig.nodes.iter().all(|node| node.leads.is_none()));
}

#[test]
fn a_trusted_disk_holds_out_for_a_better_log_while_its_witness_answers() {
    let mut rig = rig_with_one_dead_witness();
    rig.group(2).trust_disk();
    rig.restart(0);
    // Node 0 cannot save a vote for itself, so only node 1's shorter log could win.
    rig.nodes[0].disk.log_stalled = true;
    rig.run(2500);
    assert!(!rig.report(2).silent && rig.nodes.iter().all(|node| node.leads.is_none()));
}

/// As above, but the dead witness is node 3, which joined after node 2's disk was copied.
fn rig_with_a_dead_newcomer(mut rig: Rig, copy: Disk) -> Rig {
    rig.set_target(&[1, 2, 3], Some(3));
    rig.within(5000, |rig| rig.is_settled() && rig.leader() == Some(3));
    rig.write(1);
    rig.isolate(1);
    rig.write(5);
    rig.kill(3);
    rig.cuts.clear();
    rig.restore(2, copy);
    rig
}

#[track_caller]
fn waits_for_the_newcomer(mut rig: Rig) {
    rig.run(10_000);
    assert!(rig.report(2).silent);
    rig.restart(3);
    rig.within(3000, |rig| rig.is_settled());
}

#[test]
fn a_restored_disk_waits_for_a_witness_that_joined_after_it_was_copied() {
    let rig = Rig::new();
    let copy = rig.nodes[2].disk.clone();
    waits_for_the_newcomer(rig_with_a_dead_newcomer(rig, copy));
}

#[test]
fn a_witness_that_is_replaying_its_log_cannot_say_who_votes() {
    let mut rig = Rig::new();
    let copy = rig.nodes[2].disk.clone();
    rig.write(40);
    let mut rig = rig_with_a_dead_newcomer(rig, copy);
    // Their engines go back to before the move, and they answer before they have replayed it.
    (0..2).for_each(|node| rig.restart(node));
    waits_for_the_newcomer(rig);
}

#[test]
fn nor_can_a_restored_disk_that_is_replaying_its_own() {
    let mut rig = Rig::new();
    rig.write(40);
    rig.set_target(&[1, 2, 3], Some(3));
    rig.within(5000, |rig| rig.is_settled() && rig.leader() == Some(3));
    rig.write(1);
    rig.run(20);
    let copy = rig.nodes[2].disk.clone();
    rig.isolate(1);
    rig.write(5);
    rig.kill(3);
    rig.cuts.clear();
    rig.restore(2, copy);
    waits_for_the_newcomer(rig);
}

#[test]
fn a_newcomer_that_is_replaying_its_promotion_is_still_a_witness() {
    for seed in 0..20 {
        let rig = Rig::seeded(seed);
        let copy = rig.nodes[2].disk.clone();
        let mut rig = rig_with_a_dead_newcomer(rig, copy);
        rig.restart(3);
        rig.within(1000, |rig| !rig.report(2).silent);
        rig.restart(3);
        rig.nodes[3].disk.log_stalled = true;
        rig.run(5000);
        rig.nodes[3].disk.log_stalled = false;
        rig.within(3000, |rig| rig.is_settled());
    }
}

/// Node 2 is the only voter. Returns a copy of its disk too.
fn rig_with_one_voter() -> (Rig, Disk) {
    let mut rig = Rig::new();
    rig.set_target(&[2], Some(2));
    rig.within(5000, |rig| rig.is_settled());
    rig.write(1);
    let copy = rig.nodes[2].disk.clone();
    (rig, copy)
}

#[test]
fn a_disk_restored_to_when_it_was_the_only_voter_does_not_elect_itself() {
    let (mut rig, copy) = rig_with_one_voter();
    rig.set_target(&[2, 3, 4], Some(3));
    rig.within(5000, |rig| rig.is_settled() && rig.leader() == Some(3));
    rig.write(5);
    rig.isolate(2);
    rig.restore(2, copy);
    rig.run(10_000);
    assert!(rig.report(2).silent);
    rig.cuts.clear();
    rig.within(1000, |rig| rig.nodes[2].found_old);
}

#[test]
fn the_only_voter_restarts_by_itself_and_reboots_on_its_operators_word() {
    let (mut rig, _) = rig_with_one_voter();
    rig.restart(2);
    rig.write(1);
    rig.reboot(2);
    rig.run(10_000);
    assert!(rig.report(2).silent);
    rig.group(2).trust_disk();
    rig.write(1);
}

#[test]
fn an_operator_who_prefers_availability_does_not_wait_for_a_dead_witness() {
    let mut rig = Rig::new();
    rig.write(5);
    rig.kill(0);
    rig.tuning.prefer_availability = true;
    rig.reboot(1);
    rig.write(1);
}

#[test]
fn a_replica_that_has_never_had_a_log_does_not_vote() {
    let mut rig = Rig::new();
    rig.isolate(3);
    let (from, last, before) = (replica(0), Position { term: 2, index: 2 }, rig.votes_granted);
    let body = Body::Canvass { trial: false, invited: false, last, commit: last };
    let message = Message::new(from, replica(3), 9, Health::Fit, body);
    rig.group(3).receive(from.node(), message);
    rig.run(10);
    assert_eq!(rig.votes_granted, before);
}

#[test]
fn a_replica_without_a_log_does_not_vote_even_after_its_silence_has_ended() {
    let mut rig = Rig::new();
    rig.isolate(3);
    rig.group(3).trust_disk();
    rig.within(2000, |rig| !rig.report(3).silent);
    let (from, last, before) = (replica(0), Position { term: 2, index: 2 }, rig.votes_granted);
    let body = Body::Canvass { trial: false, invited: false, last, commit: last };
    let message = Message::new(from, replica(3), rig.report(3).term + 1, Health::Fit, body);
    rig.group(3).receive(from.node(), message);
    rig.run(10);
    assert_eq!(rig.votes_granted, before);
}

#[test]
fn an_old_disk_elects_no_log_shorter_than_a_witnesses() {
    for seed in 0..20 {
        let mut rig = rig_with_one_dead_witness();
        rig.rng.seed(seed);
        rig.restart(0);
        rig.within(3000, |rig| rig.leader() == Some(0));
    }
}

#[test]
fn a_restarted_replica_votes_in_no_term_that_has_begun() {
    let mut rig = Rig::new();
    rig.isolate(2);
    rig.reboot(2);
    let last = Position { term: 2, index: 2 };
    let canvass = Body::Canvass { trial: false, invited: false, last, commit: last };
    let send = |rig: &mut Rig, from, term, body| {
        let message = Message::new(replica(from), replica(2), term, Health::Fit, body);
        rig.group(2).receive(replica(from).node(), message);
    };
    send(&mut rig, 0, 9, canvass.clone());
    for granted in [false, true] {
        let nonce = rig.group(2).effects().filter_map(|effect| match effect {
            Effect::Send { message, .. } => match message.body {
                Body::RecoveryRequest { nonce, .. } => Some(nonce),
                _ => panic!("it is silent"),
            },
            _ => None,
        });
        let nonce = nonce.last().expect("it asks");
        let state =
            RecoveryState { last, electable: true, granted, accepted: None, membership: None };
        for from in 0..2 {
            send(&mut rig, from, 9, Body::RecoveryResponse { nonce, state: state.clone() });
        }
    }
    let mut votes_for = |from, term, body: &Body| {
        let before = rig.votes_granted;
        send(&mut rig, from, term, body.clone());
        rig.run(10);
        rig.votes_granted - before
    };
    assert_eq!(votes_for(0, 9, &canvass), 0, "it may have voted for node 1");
    assert_eq!(votes_for(0, 10, &canvass), 1);
}

#[test]
fn one_dead_and_one_restarted_replica_do_not_stop_the_group() {
    let mut rig = Rig::new();
    rig.write(5);
    rig.kill(0);
    rig.restart(1);
    rig.write(1);
}

#[test]
fn a_restored_disk_is_cleared_though_the_voters_that_it_lists_are_gone() {
    let mut rig = Rig::new();
    let copy = rig.nodes[2].disk.clone();
    rig.set_target(&[2, 3, 4], Some(3));
    rig.within(5000, |rig| rig.is_settled() && rig.leader() == Some(3));
    (0..3).for_each(|node| rig.kill(node));
    // A new term, whose leader has never heard from node 2 and so cannot prove its disk old.
    (3..5).for_each(|node| rig.restart(node));
    rig.write(1);
    rig.restore(2, copy);
    rig.within(3000, |rig| rig.is_settled());
}

#[test]
fn a_move_that_is_reported_done_needs_the_old_voters_no_more() {
    let mut rig = Rig::new();
    rig.set_target(&[0, 1, 3], Some(0));
    rig.within(3000, |rig| rig.is_settled());
    [0, 2].into_iter().for_each(|node| rig.kill(node));
    [1, 3].into_iter().for_each(|node| rig.restart(node));
    rig.within(3000, |rig| rig.leader().is_some());
}

#[test]
fn a_group_that_is_reported_to_have_grown_to_three_can_lose_its_leader() {
    let mut rig = Rig::new();
    for voters in [&[0, 1][..], &[0, 1, 3]] {
        rig.set_target(voters, Some(0));
        rig.within(3000, |rig| rig.is_settled());
    }
    rig.kill(0);
    [1, 3].into_iter().for_each(|node| rig.restart(node));
    rig.within(3000, |rig| rig.leader().is_some());
}

#[test]
fn a_leader_can_leave_under_a_steady_load_though_no_follower_keeps_entries_in_memory() {
    let mut rig = Rig::new();
    rig.tuning.tail_bytes = 0;
    (1..4).for_each(|node| rig.restart(node));
    rig.set_target(&[1, 2, 3], None);
    for _ in 0..250 {
        rig.propose(0);
        rig.run(20);
    }
    assert_ne!(rig.leader(), Some(0));
}
