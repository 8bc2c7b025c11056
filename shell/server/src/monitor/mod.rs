//! What a node shows to those who watch it: probes, metrics and the console. Nothing here changes
//! the cluster, and no worker ever waits for it.
//!
//! | module | story |
//! |---|---|
//! | `meter` | what each worker publishes, a few times a second |
//! | `figures` | the node's numbers, for `INFO` and Prometheus |
//! | `inquiries` | how a page puts a question to worker 0 |
//! | `console` | the cluster's overview, and the look-up of an ID |

mod console;
mod figures;
mod inquiries;
mod meter;

use std::{
    sync::{Mutex, Weak},
    time::{Duration, Instant},
};

pub use figures::facts;
pub use inquiries::{Heard, Inquiries};
pub use meter::{Meter, Tally, VITALS_EVERY, take_vitals};

use crate::{life::Shared, web::Reply};

/// A worker publishes at least once a second, so one that has not for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(10);

const PROMETHEUS: &str = "text/plain; version=0.0.4; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
const INDEX: &str = include_str!("../../console/index.html");
const STYLE: &str = include_str!("../../console/console.css");
const SCRIPT: &str = include_str!("../../console/console.js");
const DRAWING: &str = include_str!("../../console/draw.js");

#[derive(Default)]
pub struct Monitor {
    /// It is held only while locked, so it is never kept from closing.
    node: Mutex<Weak<Shared>>,
    /// The last overview and when it expires. All viewers share it.
    overview: Mutex<Option<(String, Instant)>>,
}

impl Monitor {
    pub fn describe(&self, node: Weak<Shared>) {
        *self.node.lock().expect("a panic stops the node") = node;
    }

    /// `target` is a path and any query. The pages under `/api` may take a few seconds.
    pub fn page(&self, target: &str) -> Result<Reply, Reply> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        match path {
            "/" => Ok(found("text/html; charset=utf-8", INDEX)),
            "/console.css" => Ok(found("text/css; charset=utf-8", STYLE)),
            "/console.js" => Ok(found(JAVASCRIPT, SCRIPT)),
            "/draw.js" => Ok(found(JAVASCRIPT, DRAWING)),
            "/health" => Ok(verdict(self.with_node(stuck).unwrap_or(None))),
            "/ready" => self.with_node(|node| verdict(stuck(node).or_else(|| unready(node)))),
            "/metrics" => self.with_node(|node| found(PROMETHEUS, figures::prometheus(node))),
            "/api/overview" => console::overview(self),
            "/api/transaction" => console::transaction(self, query),
            _ => Err(Reply::text(404, "try /, /metrics, /health or /ready\n")),
        }
    }

    pub fn with_node<T>(&self, look: impl FnOnce(&Shared) -> T) -> Result<T, Reply> {
        let node = self.node.lock().expect("a panic stops the node");
        let seen = node.upgrade().as_deref().map(look);
        seen.ok_or_else(|| Reply::text(503, "opening its disk\n"))
    }
}

fn found(content_type: &'static str, body: impl Into<String>) -> Reply {
    Reply { status: 200, content_type, body: body.into() }
}

fn verdict(complaint: Option<&str>) -> Reply {
    complaint.map_or_else(|| Reply::text(200, "ok\n"), |why| Reply::text(503, format!("{why}\n")))
}

/// Only what a restart might cure. A node that is recovering or cut off is healthy.
fn stuck(node: &Shared) -> Option<&'static str> {
    let (tallies, now) = (meter::tallies(node), node.now());
    tallies.iter().any(|tally| now - tally.at >= STUCK_AFTER).then_some("a worker is stuck")
}

/// Why clients would do better to ask another node.
fn unready(node: &Shared) -> Option<&'static str> {
    let tallies = meter::tallies(node);
    let holds_replicas = tallies.iter().any(|tally| tally.replicas > 0);
    if node.roster.cluster().is_none() {
        Some("not in a cluster yet")
    } else if tallies.iter().any(|tally| tally.draining) {
        Some("shutting down")
    } else if holds_replicas && tallies.iter().all(|tally| tally.leaderless == tally.replicas) {
        Some("in touch with no leader")
    } else {
        None
    }
}
