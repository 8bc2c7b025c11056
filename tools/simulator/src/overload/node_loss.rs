//! Nine nodes at 65% of their capacity lose one, and the load stays as it was.

use std::time::Duration;

use tallyport_model::request::Answer;
use tallyport_node::Input;

use super::{
    OverloadRun, PROMPT, Scenario, USUAL_SLOWDOWN,
    clients::{Load, percentile},
    scenario::Disturbance,
    traffic::Pattern,
};
use crate::{check, rng::seconds, trace::Trace};

const VICTIM: usize = 4;

/// A cluster that has served its load for a second, and that load.
fn loaded_cluster() -> (OverloadRun, Load) {
    let scenario = Scenario {
        pattern: Pattern::Cold,
        disturbance: Disturbance::Death,
        nodes: 9,
        workers: 1,
        shards: 36,
        slowdown: 2 * USUAL_SLOWDOWN,
        latency: Duration::from_micros(500),
        fixed_load: None,
    };
    let mut overload = OverloadRun::new(scenario, 0, Trace::new(None));
    overload.run.form().unwrap();
    overload.run.recover().unwrap();
    let load = Load::Resent(0.65 * overload.measure_capacity().unwrap());
    overload.p99_of_each_second(load, 1);
    (overload, load)
}

impl OverloadRun {
    /// Offers the load for so many seconds, and returns the p99 of those who were served in each.
    fn p99_of_each_second(&mut self, load: Load, count: usize) -> Vec<Duration> {
        let second = |_| {
            let span = self.offer(load, seconds(1)).unwrap();
            percentile(&self.clients.latencies_of_served(&span), 99)
        };
        (0..count).map(second).collect()
    }

    fn check_every_answer(&mut self) {
        self.offer(Load::Closed(0), seconds(1)).unwrap();
        self.run.cluster.start(VICTIM);
        self.run.recover().and_then(|()| self.run.await_cleanup()).unwrap();
        check::check(&self.run.cluster.history).unwrap();
    }
}

#[test]
fn three_seconds_after_a_node_falls_silent_for_good_the_rest_are_prompt() {
    let (mut overload, load) = loaded_cluster();
    overload.run.cluster.crash(VICTIM);
    let p99s = overload.p99_of_each_second(load, 5);
    assert!(p99s[3..].iter().all(|&p99| p99 <= PROMPT), "{p99s:?}");
    overload.check_every_answer();
}

#[test]
fn a_planned_restart_refuses_nobody_and_delays_few() {
    let (mut overload, load) = loaded_cluster();
    let first_call = overload.run.cluster.history.calls.len();
    overload.clients.avoided = Some(VICTIM);
    overload.run.cluster.post(VICTIM, 0, Input::Drain);
    let began = overload.run.cluster.now;
    let exit = overload.offer(load, seconds(5)).unwrap_err();
    assert!(exit.detail.contains("Drained"), "{exit:?}");
    let drain = overload.clients.latencies_of_served(&(began..overload.run.cluster.now));
    let mut p99s = vec![percentile(&drain, 99)];
    p99s.extend(overload.p99_of_each_second(load, 1));
    overload.run.cluster.start(VICTIM);
    p99s.extend(overload.p99_of_each_second(load, 8));
    let cluster = &overload.run.cluster;

    assert!(cluster.leaders().values().filter(|leader| leader.0 == VICTIM).count() >= 4);
    assert!(p99s.iter().all(|&p99| p99 <= PROMPT), "{p99s:?}");
    let answers = cluster.history.calls[first_call..].iter().filter_map(|call| call.answer());
    let errors = answers.filter(|it| !matches!(it, Answer::Final(_) | Answer::Snapshot { .. }));
    assert_eq!(errors.count(), 0);
    overload.check_every_answer();
}
