//! A job of low priority takes only the time that others leave, and long round trips get nobody refused.

use super::*;

fn cluster(nodes: usize, latency: Duration) -> OverloadRun {
    let scenario = Scenario {
        pattern: Pattern::Cold,
        // Each test makes its own.
        disturbance: Disturbance::Steady(0.0),
        nodes,
        workers: 1,
        shards: 2 * nodes as u16,
        slowdown: USUAL_SLOWDOWN,
        latency,
        fixed_load: None,
    };
    let mut overload = OverloadRun::new(scenario, 0, Trace::new(None));
    overload.run.form().unwrap();
    overload.run.recover().unwrap();
    overload.run.commit_on_every_shard().unwrap();
    overload
}

impl OverloadRun {
    fn finish_and_check(&mut self) {
        self.clients.job_callers = 0;
        self.run.cluster.network.impairments.clear();
        self.offer(Load::Closed(0), seconds(3)).unwrap();
        self.judge_backlog().unwrap();
        self.run.recover().and_then(|()| self.run.await_cleanup()).unwrap();
        check::check(&self.run.cluster.history).unwrap();
    }
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_job_of_low_priority_that_runs_flat_out_hardly_delays_the_players_and_gets_the_rest() {
    let mut overload = cluster(3, Duration::from_micros(500));
    overload.offer(Load::Closed(512), millis(500)).unwrap();
    let full = overload.offer(Load::Closed(512), millis(500)).unwrap();
    let capacity = overload.clients.goodput(&full);
    let load = Load::Resent(0.6 * capacity);
    let mut p99_after_a_second = |job_callers| {
        overload.clients.job_callers = job_callers;
        overload.offer(load, seconds(1)).unwrap();
        let span = overload.offer(load, seconds(2)).unwrap();
        (percentile(&overload.clients.latencies_of_served(&span), 99), span)
    };
    let ((calm, _), (beside_job, span)) = (p99_after_a_second(0), p99_after_a_second(2048));
    let jobs = overload.clients.all.iter().filter(|it| it.kind == Kind::Bystander);
    let job = jobs.filter(|it| it.served.is_some_and(|at| span.contains(&at))).count() as f64 / 2.0;
    let story =
        format!("of {capacity:.0}/s the job gets {job:.0}, and {calm:.1?} become {beside_job:.1?}");
    println!("{story}");
    assert!(beside_job <= 2 * calm && job >= 0.4 * capacity / 2.0, "{story}");
    overload.finish_and_check();
}

/// A round trip takes about 10 ms, and now and then all on a link waits 200 ms for a lost packet.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn long_and_uneven_round_trips_get_nobody_refused() {
    let mut overload = cluster(6, millis(5));
    let links = (0..6).flat_map(|from| (0..6).map(move |to| ((from, to), Impairment::Loss(0.02))));
    overload.run.cluster.network.impairments.extend(links);
    let load = Load::Resent(12_000.0);
    overload.offer(load, seconds(2)).unwrap();
    let first_call = overload.run.cluster.history.calls.len();
    let span = overload.offer(load, seconds(4)).unwrap();
    let calls = &overload.run.cluster.history.calls[first_call..];
    let refused = calls.iter().filter(|it| it.answer() == Some(&Answer::Overloaded)).count();
    let story =
        format!("{refused} of {} are refused; {}", calls.len(), overload.clients.describe(&span));
    println!("{story}");
    assert!(refused * 1000 < calls.len(), "{story}");
    overload.finish_and_check();
}
