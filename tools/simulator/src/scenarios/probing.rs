//! Measures how soon a broken link, a slow node and a wrong clock are noticed.

use std::time::Duration;

use tallyport_model::{GroupId, event::Event};

use super::cluster_with;
use crate::{
    disk::Disk,
    faults::{
        YEAR,
        slow_nodes::{Degradation, Traffic},
    },
    rng::{millis, seconds},
    run::Run,
};

const LOAD: Traffic = Traffic { every: millis(5), degraded: None };
const LIMIT: Duration = seconds(6);

/// Prints the least, the median and the greatest time, over faults at nine moments of a round.
fn trials(name: &str, fault: impl Fn(&mut Run, usize) -> Option<Duration>) {
    let trial = |phase: u64| {
        let mut run = cluster_with(9, |setup| {
            (setup.shards, setup.zones, setup.skew) = (18, 0, Duration::ZERO);
            (setup.wake_up, setup.slowdown) = (Duration::from_micros(100), 1);
            setup.tuning.placement.bandwidth_test_bytes /= 128;
            setup.tuning.replication.message_bytes /= 128;
        });
        run.cluster.machines.iter_mut().map(|it| &mut it.disk).for_each(Disk::make_healthy);
        run.pass(seconds(8) + millis(50 * phase)).unwrap();
        let victim = run.cluster.leaders()[&GroupId(phase as u16)].0;
        fault(&mut run, victim).map_or(f64::INFINITY, |it| it.as_secs_f64() * 1e3)
    };
    let mut times: Vec<_> = (0..9).map(trial).collect();
    times.sort_by(f64::total_cmp);
    println!("{name:40} {:6.0} {:6.0} {:6.0} ms", times[0], times[4], times[8]);
}

fn time_to(run: &mut Run, traffic: Option<Traffic>, is_it: fn(&Event) -> bool) -> Option<Duration> {
    let began = run.cluster.now;
    traffic.map_or(Ok(()), |it| run.offer(it, LIMIT)).unwrap();
    run.pass(began + LIMIT - run.cluster.now.min(began + LIMIT)).unwrap();
    let mut events = run.cluster.events.iter();
    events.find(|(at, _, event)| *at >= began && is_it(event)).map(|(at, ..)| *at - began)
}

/// How long the machine takes to know the true time again, once its clock has jumped by a year.
fn time_to_outvote(run: &mut Run, victim: usize) -> Option<Duration> {
    let began = run.cluster.now;
    run.cluster.machines[victim].process.as_mut().unwrap().wall_fault = YEAR;
    let mut was_in_doubt = false;
    while run.cluster.now < began + LIMIT {
        run.pass(Duration::from_micros(20)).unwrap();
        let process = run.cluster.machines[victim].process.as_ref().unwrap();
        let time = process.threads[0].worker.agreed_wall(process.clock.read(run.cluster.now));
        let truth = crate::rng::wall_time(run.cluster.now);
        let is_right = time.is_narrow() && time.latest < truth + seconds(1);
        was_in_doubt |= !is_right;
        // Its worker may see the jump only as it wakes to ask.
        if is_right && was_in_doubt {
            return Some(run.cluster.now - began);
        }
    }
    None
}

#[test]
#[ignore = "it only prints figures"]
fn times_to_notice() {
    for (name, traffic) in [("a broken link, idle", None), ("a broken link, loaded", Some(LOAD))] {
        trials(name, |run, victim| {
            traffic.map_or(Ok(()), |it| run.offer(it, seconds(1))).unwrap();
            let leaders = run.cluster.leaders();
            let (_, leading) = leaders.values().find(|it| it.0 == victim).unwrap();
            let homes = leading.membership.voters.iter().map(|it| run.cluster.home(it.node()));
            let peer = homes.filter(|&it| it != victim).min().unwrap();
            run.cluster.network.cuts.extend([(victim, peer), (peer, victim)]);
            time_to(run, traffic, |it| matches!(it, Event::LinkBroken { .. }))
        });
    }
    use Degradation::{Delay, Disk, Loss, Stutter, Throttle};
    for degradation in [Stutter, Delay, Loss, Disk, Throttle(1_666), Throttle(16_666)] {
        trials(&format!("a slow node, {degradation:?}"), |run, victim| {
            run.offer(LOAD, seconds(1)).unwrap();
            let traffic = Traffic { degraded: Some((victim, degradation)), ..LOAD };
            time_to(run, Some(traffic), |it| matches!(it, Event::NodeSlow { .. }))
        });
    }
    trials("a wrong clock, idle", time_to_outvote);
    trials("a wrong clock, as its data backs up", |run, victim| {
        run.offer(LOAD, seconds(1)).unwrap();
        run.offer(Traffic { degraded: Some((victim, Throttle(1_666))), ..LOAD }, millis(200))
            .unwrap();
        time_to_outvote(run, victim)
    });
}
