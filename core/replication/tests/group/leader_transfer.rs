//! A planned hand-over waits for its heir, but never for long, and the heir waits for no engine.

use tallyport_model::probe;

use crate::harness::Rig;

fn with_heirs_that_are_never_ready() -> Rig {
    let mut rig = Rig::new();
    rig.heirs_are_ready = false;
    rig.run(1000);
    rig
}

#[test]
fn a_leader_serves_while_its_heir_gets_ready_and_waits_only_so_long() {
    let mut rig = with_heirs_that_are_never_ready();
    rig.set_target(&[0, 1, 2], Some(1));
    rig.within(2000, |rig| rig.group(0).heir().is_some());
    rig.run(3500);
    rig.write(5);
    assert_eq!(rig.leader(), Some(0));
    rig.within(700, |rig| rig.leader() == Some(1));
}

#[test]
fn a_leader_that_resigns_waits_a_moment_and_one_in_trouble_not_at_all() {
    let mut rig = with_heirs_that_are_never_ready();
    rig.group(0).hand_over();
    rig.run(300);
    assert_eq!(rig.leader(), Some(0));
    rig.within(250, |rig| rig.leader().is_some_and(|leader| leader != 0));

    let mut rig = with_heirs_that_are_never_ready();
    rig.group(0).set_disk_full(true);
    rig.within(100, |rig| rig.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn a_leader_whose_log_stalls_does_not_wait_for_its_heir() {
    let mut rig = with_heirs_that_are_never_ready();
    rig.nodes[0].disk.log_stalled = true;
    rig.write(5);
    rig.within(1500, |rig| rig.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn an_heir_that_dies_is_not_given_the_lead() {
    let mut rig = with_heirs_that_are_never_ready();
    rig.set_target(&[0, 1, 2], Some(1));
    rig.within(2000, |rig| rig.group(0).heir().is_some());
    rig.kill(1);
    probe::take();
    rig.run(6000);
    assert!(!probe::take().contains_key("replication: lead handed over"));
}

#[test]
fn only_an_heir_that_has_followed_the_log_leads_before_its_engine_has_it() {
    for follows in [true, false] {
        let mut rig = Rig::new();
        rig.set_target(&[0, 1, 2], Some(1));
        assert!(rig.group(1).rehearse());
        rig.run(10);
        rig.nodes[1].disk.engine_stalled = true;
        if follows {
            assert!(rig.group(1).follow().is_empty());
        }
        rig.write(3);
        rig.run(2000);
        assert_eq!(rig.leader() == Some(1), follows);
    }
}

#[test]
fn a_transfer_goes_ahead_soon_though_the_first_call_to_campaign_is_missed() {
    let mut rig = Rig::new();
    rig.run(1000);
    rig.set_target(&[0, 1, 2], Some(1));
    rig.within(2000, |rig| rig.group(0).is_passing_lead());
    rig.lose_messages();
    rig.within(100, |rig| rig.leader() == Some(1));
}
