//! A fleet whose hosts take its cores away in bursts, under players who route and resend.
//!
//! A round trip takes about 10 ms, and now and then 200 more. The luckiest machine loses a tenth of its
//! core. The cores are slow, so that each shard has about as many requests in flight as in a real fleet.

use super::*;
use crate::quota::Quota;

const SLOWDOWN: u32 = 2 * USUAL_SLOWDOWN;
/// It has the delay target of a fleet of this many.
const REAL_NODES: f64 = 40.0;

/// A fleet of this many is in three zones.
const ZONED_NODES: usize = 9;

/// The unluckiest machine loses the share `most_stolen` of its core.
fn fleet(nodes: usize, most_stolen: f64, seed: u64) -> OverloadRun {
    fleet_with_target(nodes, most_stolen, seed, REAL_NODES / nodes as f64)
}

/// The same, with so many times the usual delay target.
fn fleet_with_target(nodes: usize, most_stolen: f64, seed: u64, factor: f64) -> OverloadRun {
    let scenario = Scenario {
        pattern: Pattern::Peak,
        disturbance: Disturbance::Steady(0.0),
        nodes,
        workers: 1,
        shards: 4 * nodes as u16,
        slowdown: SLOWDOWN,
        latency: millis(5),
        fixed_load: None,
    };
    let mut overload = OverloadRun::new(scenario, seed, Trace::new(None));
    if nodes == ZONED_NODES {
        overload.run.cluster.setup.zones = 3;
    }
    let tuning = &mut overload.run.cluster.setup.tuning;
    tuning.delay_target = tuning.delay_target.mul_f64(factor);
    tuning.placement.heavy_log_rate /= 4 * SLOWDOWN;
    overload.run.form().unwrap();
    overload.run.recover().unwrap();
    overload.run.pass(seconds(5)).unwrap();
    let (cluster, mut rng) = (&mut overload.run.cluster, SeededRng::new(seed));
    let links = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    cluster.network.impairments.extend(links.map(|it| (it, Impairment::Loss(0.004))));
    for (at, process) in cluster.machines.iter_mut().flat_map(|it| &mut it.process).enumerate() {
        let rank = (at + 1) as f64 / nodes as f64;
        for thread in &mut process.threads {
            thread.unverified_turns = u64::MAX;
            thread.quota = Some(Quota::stolen(0.1 + (most_stolen - 0.1) * rank * rank, rng.fork()));
        }
    }
    overload
}

impl OverloadRun {
    /// Offers this rate for eight seconds. Returns the share of the first six seconds' players who were served
    /// within two, and the refusals for each player. Every answer is then checked.
    fn serve_players(&mut self, rate: f64) -> (f64, f64) {
        let before = Usage::of(&self.run.cluster).refused;
        let judged = self.offer(Load::Routed(rate), seconds(6)).unwrap();
        self.offer(Load::Routed(rate), seconds(2)).unwrap();
        let served = share_served_within(self.clients.arrived_in(&judged).iter(), seconds(2));
        let refusals = (Usage::of(&self.run.cluster).refused - before) as f64 / (8.0 * rate);
        let changes = self.changes_since(judged.start);
        println!("{served:.4} served, {refusals:.4} refusals, {changes:?}");
        self.run.cluster.network.impairments.clear();
        let processes = self.run.cluster.machines.iter_mut().flat_map(|it| &mut it.process);
        processes.flat_map(|it| &mut it.threads).for_each(|it| it.quota = None);
        self.offer(Load::Closed(0), seconds(2)).unwrap();
        self.check_the_answers();
        (served, refusals)
    }
}

/// It has room only if the weaker machines keep most of their leaders.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_fleet_whose_hosts_take_its_cores_serves_its_players() {
    let (served, refusals) = fleet(20, 0.6, 0).serve_players(42_000.0);
    assert!(served >= 0.995 && refusals <= 0.02, "{served} are served, with {refusals} refusals");
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_fleet_that_is_a_little_too_weak_loses_little() {
    let mut overload = fleet(12, 0.4, 1);
    overload.offer(Load::Routed(44_000.0), seconds(7)).unwrap();
    let (served, refusals) = overload.serve_players(51_600.0);
    assert!(served >= 0.97 && refusals <= 0.1, "{served} are served, with {refusals} refusals");
}

/// No coordinator holds anything back, as among a thousand, each of which sends a shard next to nothing.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_swamped_node_that_no_window_protects_is_soon_relieved() {
    let mut overload = fleet_with_target(12, 0.2, 2, 1000.0);
    overload.offer(Load::Routed(36_000.0), seconds(3)).unwrap();
    overload.clients.avoided = Some(5);
    overload.set_quota(5, Some((Duration::from_micros(350), millis(1))));
    let (served, refusals) = overload.serve_players(36_000.0);
    assert!(served >= 0.97 && refusals <= 0.1, "{served} are served, with {refusals} refusals");
}

/// The weakest machines are full first, and the requests that wait for them must not take every permit.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_fleet_of_uneven_machines_keeps_its_goodput_and_its_leaders_in_a_surge() {
    let mut overload = fleet(8, 0.5, 4);
    overload.clients.are_routes_unknown = true;
    overload.offer(Load::Routed(12_000.0), seconds(3)).unwrap();
    let onset = overload.offer(Load::Routed(30_000.0), seconds(2)).unwrap();
    let surge = overload.offer(Load::Routed(30_000.0), seconds(4)).unwrap();
    let [first, then] = [&onset, &surge].map(|it| overload.clients.goodput(it));
    let changes = overload.changes_since(onset.start);
    let story = format!("{first:.0}/s and then {then:.0}/s, {changes:?}");
    println!("{story}");
    assert!(then >= 25_000.0 && changes.0 <= 4, "{story}");
    overload.offer(Load::Closed(0), seconds(2)).unwrap();
    overload.serve_players(1000.0);
}

/// No mailbox shows pressure, as when the cores go to relays and the kernel. Players go to any machine.
/// Returns the share who are served within a second, six seconds after the trouble.
fn goodput_holds(rate: f64, trouble: impl FnOnce(&mut OverloadRun, f64)) -> f64 {
    let mut overload = fleet_with_target(ZONED_NODES, 0.2, 3, 1000.0);
    overload.clients.are_routes_unknown = true;
    overload.offer(Load::Routed(rate), seconds(2)).unwrap();
    trouble(&mut overload, rate);
    let after = overload.offer(Load::Routed(rate), seconds(6)).unwrap();
    let goodput = overload.clients.goodput(&after);
    let judged = overload.offer(Load::Routed(rate), seconds(1)).unwrap();
    overload.offer(Load::Routed(rate), seconds(1)).unwrap();
    let served = share_served_within(overload.clients.arrived_in(&judged).iter(), seconds(1));
    let changes = overload.changes_since(after.start);
    let story = format!("{goodput:.0}/s, then {served:.4} are served, {changes:?}");
    println!("{story}");
    assert!(goodput >= 0.8 * rate && changes.0 <= 12, "{story}");
    let cluster = &mut overload.run.cluster;
    cluster.network.impairments.clear();
    cluster.in_service().into_iter().for_each(|it| cluster.start(it));
    overload.check_the_answers();
    served
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_fleet_whose_reports_hold_nothing_back_recovers_from_a_surge() {
    let served = goodput_holds(13_500.0, |overload, rate| {
        let surge = overload.offer(Load::Routed(3.0 * rate), seconds(4)).unwrap();
        println!("{}", overload.clients.describe(&surge));
    });
    assert!(served >= 0.98, "{served}");
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_fleet_whose_reports_hold_nothing_back_keeps_its_goodput_without_a_zone() {
    // That is all that the other two zones can serve.
    goodput_holds(18_000.0, |overload, rate| {
        (0..ZONED_NODES).step_by(3).for_each(|it| overload.run.cluster.crash(it));
        overload.offer(Load::Routed(rate), seconds(3)).unwrap();
    });
}
