//! The answers to `/health`, `/serving` and `/ready`. None of them waits for anything.

use std::{
    io,
    sync::Arc,
    thread::{self, sleep},
    time::Duration,
};

use tallyport_model::placement::{AdminAnswer, AdminRequest, Readiness};
use tallyport_node::Input;

use super::{NodeHandle, newcomer};
use crate::{clients::console_requests::ConsoleResponse, net::http::Reply, shared::Shared};

/// A worker publishes at least once a second, so one that has not for this long is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a node that has yet to catch up asks whether it has.
const READINESS_INTERVAL: Duration = Duration::from_millis(400);

/// The liveness probe fails only for what a restart might cure. A node that is recovering or cut
/// off is healthy.
pub fn health(node_handle: &NodeHandle) -> Reply {
    reply(node_handle.with_node(why_unhealthy).unwrap_or(None))
}

/// Fails when clients would do better to ask another node.
pub fn serving(node_handle: &NodeHandle) -> Result<Reply, Reply> {
    node_handle.with_node(|node| reply(why_not_serving(node)))
}

/// Fails as [`serving`] does, and also until the node has caught up after starting. What other nodes
/// suffer later does not make it fail, or one outage could take every node out of service.
pub fn ready(node_handle: &NodeHandle) -> Result<Reply, Reply> {
    let problem = node_handle.with_node(why_not_serving)?;
    Ok(match (problem, node_handle.readiness().1) {
        (None, None) => reply(Some("catching up")),
        (None, Some(Readiness::Behind(why))) => reply(Some(&why)),
        (problem, _) => reply(problem),
    })
}

/// Starts a thread that asks each run of the node whether it has caught up, until it has.
pub fn watch_readiness(node_handle: Arc<NodeHandle>) -> io::Result<()> {
    let watch = move || {
        loop {
            refresh_readiness(&node_handle);
            sleep(READINESS_INTERVAL);
        }
    };
    thread::Builder::new().name("readiness".into()).spawn(watch).map(drop)
}

fn refresh_readiness(node_handle: &NodeHandle) {
    let (run, last) = node_handle.readiness();
    if last != Some(Readiness::CaughtUp) {
        let found = match node_handle.ask(|ticket| Input::Admin(ticket, AdminRequest::Readiness)) {
            Ok(ConsoleResponse::Admin(AdminAnswer::Readiness(found))) => Some(found),
            _ => None,
        };
        if found == Some(Readiness::CaughtUp) && node_handle.readiness().0 == run {
            _ = node_handle.with_node(|node| newcomer::unmark(&node.config.dir));
        }
        node_handle.set_readiness(run, found);
    }
}

fn reply(problem: Option<&str>) -> Reply {
    problem.map_or_else(|| Reply::text(200, "ok\n"), |why| Reply::text(503, format!("{why}\n")))
}

fn why_unhealthy(node: &Shared) -> Option<&'static str> {
    let (worker_metrics, now) = (node.worker_metrics(), node.now());
    worker_metrics
        .iter()
        .any(|metrics| now - metrics.at >= STUCK_TIMEOUT)
        .then_some("a worker is stuck")
}

fn why_not_serving(node: &Shared) -> Option<&'static str> {
    let worker_metrics = node.worker_metrics();
    let holds_replicas = worker_metrics.iter().any(|metrics| metrics.replicas > 0);
    if let Some(why) = why_unhealthy(node) {
        Some(why)
    } else if !worker_metrics.iter().all(|metrics| metrics.has_map) {
        Some("not in a cluster yet")
    } else if worker_metrics.iter().any(|metrics| metrics.draining) {
        Some("shutting down")
    } else if worker_metrics.iter().any(|metrics| metrics.slow) {
        Some("much slower than its neighbours")
    } else if holds_replicas
        && worker_metrics.iter().all(|metrics| metrics.leaderless == metrics.replicas)
    {
        Some("in touch with no leader")
    } else {
        None
    }
}
