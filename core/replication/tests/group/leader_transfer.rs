//! A planned leader transfer waits for its transferee, but never for long, and the transferee waits for no engine.

use tallyport_model::coverage;

use crate::harness::Harness;

fn with_transferees_that_are_never_ready() -> Harness {
    let mut harness = Harness::new();
    harness.transferees_are_ready = false;
    harness.run(1000);
    harness
}

#[test]
fn a_leader_serves_while_its_transferee_gets_ready_and_waits_only_so_long() {
    let mut harness = with_transferees_that_are_never_ready();
    harness.set_target(&[0, 1, 2], Some(1));
    harness.within(2000, |harness| harness.group(0).transferee().is_some());
    harness.run(3500);
    harness.write(5);
    assert_eq!(harness.leader(), Some(0));
    harness.within(700, |harness| harness.leader() == Some(1));
}

#[test]
fn a_leader_that_resigns_waits_a_moment_and_one_in_trouble_not_at_all() {
    let mut harness = with_transferees_that_are_never_ready();
    harness.group(0).resign();
    harness.run(300);
    assert_eq!(harness.leader(), Some(0));
    harness.within(250, |harness| harness.leader().is_some_and(|leader| leader != 0));

    let mut harness = with_transferees_that_are_never_ready();
    harness.group(0).set_disk_full(true);
    harness.within(100, |harness| harness.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn a_leader_whose_log_stalls_does_not_wait_for_its_transferee() {
    let mut harness = with_transferees_that_are_never_ready();
    harness.nodes[0].disk.log_stalled = true;
    harness.write(5);
    harness.within(1500, |harness| harness.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn an_transferee_that_dies_is_not_given_the_lead() {
    let mut harness = with_transferees_that_are_never_ready();
    harness.set_target(&[0, 1, 2], Some(1));
    harness.within(2000, |harness| harness.group(0).transferee().is_some());
    harness.kill(1);
    coverage::take();
    harness.run(6000);
    assert!(!coverage::take().contains_key("replication: lead handed over"));
}

#[test]
fn only_an_transferee_that_has_followed_the_log_leads_before_its_engine_has_it() {
    for follows in [true, false] {
        let mut harness = Harness::new();
        harness.set_target(&[0, 1, 2], Some(1));
        assert!(harness.group(1).warm_up());
        harness.run(10);
        harness.nodes[1].disk.engine_stalled = true;
        if follows {
            assert!(harness.group(1).follow().is_empty());
        }
        harness.write(3);
        harness.run(2000);
        assert_eq!(harness.leader() == Some(1), follows);
    }
}

#[test]
fn a_transfer_goes_ahead_soon_though_the_first_call_to_campaign_is_missed() {
    let mut harness = Harness::new();
    harness.run(1000);
    harness.set_target(&[0, 1, 2], Some(1));
    harness.within(2000, |harness| harness.group(0).is_transferring_leadership());
    harness.lose_messages();
    harness.within(100, |harness| harness.leader() == Some(1));
}

#[test]
fn a_leader_whose_log_is_slow_keeps_the_lead_if_its_followers_logs_are_nearly_as_slow() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(1000);
    let term = harness.report(0).term;
    (0..3).for_each(|node| harness.nodes[node].disk.log_stalled = true);
    harness.propose(0).expect("it leads");
    harness.run(800);
    (1..3).for_each(|node| harness.nodes[node].disk.log_stalled = false);
    harness.run(600);
    harness.nodes[0].disk.log_stalled = false;
    harness.run(3000);
    assert_eq!((harness.leader(), harness.report(0).term), (Some(0), term));
}

#[test]
fn a_leader_whose_log_stalls_with_no_entry_to_write_hands_over_in_the_end() {
    let mut harness = Harness::new();
    harness.write(5);
    // What is left to write is the commit index.
    harness.nodes[0].disk.log_stalled = true;
    harness.within(5000, |harness| harness.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn only_a_leader_that_is_well_postpones_a_transfer() {
    let endings: [fn(&mut Harness); 4] = [
        |harness| harness.group(0).postpone_transfer(false),
        |harness| harness.group(0).resign(),
        |harness| harness.group(0).set_disk_full(true),
        |harness| harness.group(0).note_disk_damage(),
    ];
    for target in [[0, 1, 2], [1, 2, 3]] {
        for ending in endings {
            let mut harness = Harness::new();
            harness.group(0).postpone_transfer(true);
            harness.set_target(&target, Some(1));
            harness.run(5000);
            harness.write(1);
            assert_eq!(harness.leader(), Some(0));
            ending(&mut harness);
            harness.within(500, |harness| harness.leader().is_some_and(|leader| leader != 0));
        }
    }
}

#[test]
fn only_a_transfer_for_balance_waits_for_pins() {
    let endings: [fn(&mut Harness); 5] = [
        |harness| harness.group(0).note_pins(false),
        |harness| harness.group(0).resign(),
        |harness| harness.group(0).set_disk_full(true),
        |harness| harness.group(0).note_disk_damage(),
        |harness| harness.set_target(&[1, 2, 3], Some(1)),
    ];
    for ending in endings {
        let mut harness = Harness::new();
        harness.group(0).note_pins(true);
        harness.set_target(&[0, 1, 2], Some(1));
        harness.run(5000);
        harness.write(1);
        assert_eq!(harness.leader(), Some(0));
        ending(&mut harness);
        harness.within(3000, |harness| harness.leader().is_some_and(|leader| leader != 0));
    }
}

#[test]
fn a_leader_s_own_replica_waits_for_pins_if_it_moves_only_for_balance() {
    let endings: [fn(&mut Harness); 6] = [
        |harness| harness.group(0).note_pins(false),
        |harness| harness.group(0).set_node_stays(false),
        |harness| harness.group(0).resign(),
        |harness| harness.group(0).set_disk_full(true),
        |harness| harness.kill(2),
        |harness| harness.run(25_000),
    ];
    for ending in endings {
        let mut harness = Harness::new();
        harness.group(0).set_node_stays(true);
        harness.group(0).note_pins(true);
        harness.set_target(&[1, 2, 3], Some(1));
        harness.run(5000);
        harness.write(1);
        assert_eq!(harness.leader(), Some(0));
        ending(&mut harness);
        harness.within(5000, |harness| harness.leader().is_some_and(|leader| leader != 0));
    }
}

#[test]
fn a_new_pin_ends_a_warm_up_at_once_but_a_chain_of_pins_is_waited_for_only_so_long() {
    let mut harness = with_transferees_that_are_never_ready();
    harness.set_target(&[0, 1, 2], Some(1));
    harness.run(1000);
    for _ in 0..5 {
        assert!(harness.group(0).transferee().is_some());
        harness.group(0).note_pins(true);
        assert_eq!(harness.group(0).transferee(), None);
        harness.run(5000);
        harness.group(0).note_pins(false);
        harness.run(500);
    }
    harness.group(0).note_pins(true);
    harness.within(8000, |harness| harness.leader() == Some(1));
}

#[test]
fn a_transferee_that_campaigns_too_late_to_win_costs_only_one_quick_election() {
    for seed in 0..10 {
        let mut harness = Harness::seeded(seed);
        harness.run(1000);
        harness.set_target(&[0, 1, 2], Some(1));
        harness.within(2000, |harness| harness.group(1).is_about_to_lead());
        // Its vote for itself is not yet durable, so it has asked for no other.
        harness.nodes[1].disk.log_stalled = true;
        harness.within(1000, |harness| !harness.group(0).is_transferring_leadership());
        harness.write(3);
        let term = harness.report(0).term;
        harness.nodes[1].disk.log_stalled = false;
        harness.within(100, |harness| harness.report(0).term > term);
        harness.within(40, |harness| harness.leader().is_some());
    }
}

#[test]
fn a_transferee_whose_voters_are_slow_to_write_is_not_undercut_by_them() {
    for seed in 0..10 {
        let mut harness = Harness::seeded(seed);
        harness.run(1000);
        let term = harness.report(0).term;
        harness.set_target(&[0, 1, 2], Some(1));
        harness.within(2000, |harness| harness.group(1).is_about_to_lead());
        [0, 2].into_iter().for_each(|node| harness.nodes[node].disk.log_stalled = true);
        harness.run(450);
        [0, 2].into_iter().for_each(|node| harness.nodes[node].disk.log_stalled = false);
        harness.within(40, |harness| harness.leader().is_some());
        assert_eq!((harness.leader(), harness.report(1).term), (Some(1), term + 1));
    }
}

#[test]
fn a_late_transferee_that_can_still_win_is_not_undercut_by_the_leader_that_gave_it_up() {
    for seed in 0..10 {
        let mut harness = Harness::seeded(seed);
        harness.run(1000);
        let term = harness.report(0).term;
        harness.set_target(&[0, 1, 2], Some(1));
        harness.within(2000, |harness| harness.group(1).is_about_to_lead());
        harness.nodes[1].disk.log_stalled = true;
        harness.within(1000, |harness| !harness.group(0).is_transferring_leadership());
        // Only the leader has this entry, so the third replica votes for the transferee.
        harness.append_delay_ms = 200;
        harness.propose(0).unwrap();
        harness.run(5);
        harness.delays_ms.insert((2, 1), 20);
        harness.nodes[1].disk.log_stalled = false;
        harness.run(500);
        assert_eq!((harness.leader(), harness.report(1).term), (Some(1), term + 1));
    }
}

#[test]
fn a_busy_leader_whose_round_trips_are_long_hands_over_at_its_first_try() {
    for delay_ms in [100, 200, 300] {
        let mut harness = Harness::new();
        harness.run(1000);
        let term = harness.report(0).term;
        for link in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            harness.delays_ms.insert(link, delay_ms);
        }
        harness.set_target(&[0, 1, 2], Some(1));
        let write = |harness: &mut Harness| drop(harness.propose(0));
        harness.within(5000, |harness| {
            write(harness);
            harness.group(0).is_transferring_leadership()
        });
        harness.within(4 * delay_ms + 100, |harness| {
            write(harness);
            harness.report(1).term == term + 1 && harness.leader() == Some(1)
        });
    }
}
