//! A slow machine loses its leaders and gets them back, and no other machine loses any.

use std::time::Duration;

use tallyport_model::{GroupId, event::Event, request::Request};

use super::cluster_with;
use crate::{
    check,
    disk::{Disk, Lane},
    faults::slow_nodes::{Degradation, EVICT_WITHIN, Traffic},
    network::Impairment,
    rng::{Time, millis, seconds},
    run::Run,
    setup::Setup,
};

const HEALTHY: Traffic = Traffic { every: millis(5), degraded: None };

/// Every node leads two shards, and all disks are alike.
fn cluster(nodes: usize, adjust: impl FnOnce(&mut Setup)) -> Run {
    let mut run = cluster_with(nodes, |setup| {
        (setup.shards, setup.zones) = (2 * nodes as u16, 0);
        (setup.wake_up, setup.slowdown) = (Duration::from_micros(100), 1);
        adjust(setup);
    });
    run.cluster.machines.iter_mut().map(|machine| &mut machine.disk).for_each(Disk::make_healthy);
    run.pass(seconds(8)).unwrap();
    run
}

/// The p99 of the reads and of the writes that were sent in this time. No answer counts as late.
fn p99(run: &Run, from: Time, until: Time) -> [Duration; 2] {
    [true, false].map(|reads| {
        let calls = run.cluster.history.calls.iter().filter(|call| {
            (from..until).contains(&call.sent) && matches!(call.request, Request::Read(_)) == reads
        });
        let heard =
            calls.map(|call| call.heard.as_ref().map_or(Time::NEVER, |it| it.0) - call.sent);
        let mut times: Vec<_> = heard.collect();
        times.sort();
        times[times.len() * 99 / 100]
    })
}

/// Runs the traffic, and returns its p99s.
fn measure(run: &mut Run, traffic: Traffic, length: Duration) -> [Duration; 2] {
    let from = run.cluster.now;
    run.offer(traffic, length).unwrap();
    p99(run, from, from + (length - millis(500)))
}

/// The machines that have had such an event since then, once for each.
fn machines_with(run: &Run, since: Time, is_wanted: fn(&Event) -> bool) -> Vec<usize> {
    let events =
        run.cluster.events.iter().filter(|(at, _, event)| *at >= since && is_wanted(event));
    events.map(|(_, machine, _)| *machine).collect()
}

fn found_slow(run: &Run) -> Vec<usize> {
    machines_with(run, Time::default(), |event| matches!(event, Event::NodeSlow { .. }))
}

/// The whole story, in a cluster of three and one of nine. The slow machine hosts the planner.
fn loses_its_leaders_and_gets_them_back(degradation: fn(usize) -> Degradation, reason: &str) {
    for nodes in [3, 9] {
        let mut run = cluster(nodes, |setup| {
            // The traffic and the choked links are about a hundredth of real ones, and so are these.
            setup.tuning.placement.bandwidth_test_bytes /= 128;
            setup.tuning.replication.message_bytes /= 128;
        });
        let healthy = measure(&mut run, HEALTHY, seconds(4));
        let victim = run.cluster.leaders()[&GroupId::MAP].0;
        assert_eq!(run.groups_led_by(victim).len(), 3);

        let degraded = Traffic { degraded: Some((victim, degradation(nodes))), ..HEALTHY };
        let began = run.cluster.now;
        run.offer(degraded, EVICT_WITHIN).unwrap();
        assert_eq!(run.groups_led_by(victim), [], "of {nodes}: {:?}", run.cluster.events);
        assert_eq!(run.cluster.leaders().len(), 2 * nodes + 1);

        let evicted = run.cluster.now;
        let meanwhile = measure(&mut run, degraded, seconds(25));
        let is_near = |kind: usize| meanwhile[kind] <= 2 * healthy[kind];
        assert!(is_near(0) && is_near(1), "of {nodes}: {meanwhile:?}, against {healthy:?}");
        let winners = machines_with(&run, evicted, |event| matches!(event, Event::Elected { .. }));
        assert!(!winners.contains(&victim), "of {nodes}: it was elected while it was slow");
        let last_loss = run.cluster.events.iter().rfind(|(_, machine, event)| {
            *machine == victim && matches!(event, Event::SteppedDown { .. })
        });
        let took = last_loss.expect("it led").0 - began;
        println!(
            "{:?} of {nodes}: {took:.1?}, p99 {healthy:.1?} then {meanwhile:.1?}",
            degradation(nodes)
        );

        let status = run.status();
        let slow: Vec<_> = status.nodes.iter().filter(|node| node.slow).collect();
        assert!(status.verdict.starts_with("DEGRADED") && slow.len() == 1, "{status:#?}");
        assert_eq!(slow[0].addr, format!("m{victim}:6379"));
        assert!(slow[0].slow_reason.as_ref().is_some_and(|it| it.contains(reason)), "{slow:?}");

        run.cluster.flush_network();
        run.offer(Traffic { every: millis(20), degraded: None }, seconds(30)).unwrap();
        assert_eq!(run.groups_led_by(victim).len(), 2, "of {nodes}");
        assert!(run.status().verdict.starts_with("HEALTHY"));
        assert_eq!(found_slow(&run), [victim]);
        run.pass(seconds(2)).unwrap();
        check::check(&run.cluster.history).unwrap();
    }
}

#[test]
fn a_machine_that_stutters() {
    loses_its_leaders_and_gets_them_back(|_| Degradation::Stutter, "keeps pausing");
}

#[test]
fn a_machine_whose_packets_are_late() {
    loses_its_leaders_and_gets_them_back(|_| Degradation::Delay, "network is delayed");
}

#[test]
fn a_machine_whose_packets_are_lost() {
    loses_its_leaders_and_gets_them_back(|_| Degradation::Loss, "network is lossy");
}

#[test]
fn a_machine_whose_disk_is_slow() {
    loses_its_leaders_and_gets_them_back(|_| Degradation::Disk, "disk is slow");
}

#[test]
fn a_machine_whose_link_cannot_carry_even_a_followers_traffic() {
    loses_its_leaders_and_gets_them_back(
        |nodes| Degradation::Throttle(15_000 / nodes as u64),
        "network",
    );
}

/// Once its leaders have gone, only the bandwidth test can tell that it is still slow.
#[test]
fn a_machine_whose_link_can_carry_a_followers_traffic_but_not_a_leaders() {
    loses_its_leaders_and_gets_them_back(
        |nodes| Degradation::Throttle(150_000 / nodes as u64),
        "network",
    );
}

fn delay_links(run: &mut Run, delay: impl Fn(usize, usize) -> Duration) {
    let machines = run.cluster.machines.len();
    for (from, to) in (0..machines).flat_map(|from| (0..machines).map(move |to| (from, to))) {
        run.cluster.network.impairments.insert((from, to), Impairment::Delay(delay(from, to)));
    }
}

#[test]
fn a_cluster_that_is_slow_everywhere_has_no_slow_node() {
    for nodes in [3, 9] {
        let mut run = cluster(nodes, |_| {});
        delay_links(&mut run, |_, _| millis(50));
        let until = run.cluster.now + seconds(20);
        for machine in &mut run.cluster.machines {
            machine.disk.slow_down(Lane::Log, millis(50), until);
        }
        run.offer(Traffic { every: millis(20), degraded: None }, seconds(20)).unwrap();
        assert_eq!(found_slow(&run), []);
    }
}

#[test]
fn a_distant_zone_is_not_slow_but_a_slow_node_in_it_is() {
    let mut run = cluster(9, |setup| setup.zones = 3);
    let is_far = |machine: usize| machine % 3 == 2;
    delay_links(&mut run, |from, to| millis(if is_far(from) == is_far(to) { 0 } else { 40 }));
    let traffic = Traffic { every: millis(20), degraded: None };
    run.offer(traffic, seconds(20)).unwrap();
    assert_eq!(found_slow(&run), []);

    run.offer(Traffic { degraded: Some((5, Degradation::Stutter)), ..traffic }, EVICT_WITHIN)
        .unwrap();
    assert_eq!((found_slow(&run), run.groups_led_by(5)), (vec![5], vec![]));
}

#[test]
fn one_long_pause_is_not_slowness() {
    for pause in [300, 600, 2000] {
        let mut run = cluster(3, |_| {});
        run.offer(HEALTHY, seconds(1)).unwrap();
        let until = run.cluster.now + millis(pause);
        run.cluster.machines[0].process.as_mut().unwrap().pause(until);
        run.offer(HEALTHY, seconds(6)).unwrap();
        assert_eq!(found_slow(&run), [], "after {pause} ms");
    }
}
