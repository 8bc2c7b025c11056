//! The pages on the `--http` port: health probes, Prometheus metrics and the console.
//!
//! Nothing here changes the cluster, and no worker ever waits for a page.
//!
//! | module | contents |
//! |---|---|
//! | [`node_handle`] | how a page's thread reads the node, and sends it a request |
//! | [`node_metrics`] | the node's metrics, for `INFO` and Prometheus |
//! | [`console_metrics`] | the metrics that a node sends to other nodes' consoles |
//! | [`console`] | the cluster's overview, the lookup of an ID, and a key's history |

mod console;
mod console_metrics;
mod node_handle;
mod node_metrics;

use std::{
    io,
    net::{IpAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use console::{OverviewCache, PageRoom};
pub use console_metrics::{CONSOLE_METRICS_INTERVAL, take_console_metrics};
pub use node_handle::NodeHandle;
pub use node_metrics::info_fields;
use tallyport_tls::host_of;

use crate::{
    auth::Privilege,
    config::{Config, Security},
    net::http::{self, Reply, Request},
    shared::Shared,
};

/// A worker publishes at least once a second, so one that has not for this long is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_secs(10);

const PROMETHEUS: &str = "text/plain; version=0.0.4; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
const INDEX: &str = include_str!("../console/index.html");
const STYLE: &str = include_str!("../console/console.css");
const SCRIPT: &str = include_str!("../console/console.js");
const HISTORY: &str = include_str!("../console/history.js");
const DRAWING: &str = include_str!("../console/draw.js");

/// Starts serving pages, about whichever node is attached to the returned handle.
pub fn serve(listener: TcpListener, config: &Config) -> io::Result<Arc<NodeHandle>> {
    let (node_handle, cache) = (Arc::<NodeHandle>::default(), OverviewCache::default());
    let (node, room) = (node_handle.clone(), PageRoom::default());
    let (security, config) = (config.security.clone(), config.clone());
    // The probes need no certificate, so the handshake can only ask for one.
    let accept = |security: &Security| match security.require_client_certificates {
        true => security.tls.accept_any_client(),
        false => security.tls.accept_client(false),
    };
    let begin_tls = move || security.as_ref().map(accept).transpose();
    http::serve(listener, begin_tls, move |request| {
        let page = authorize(request, &config, &node)
            .and_then(|()| page(request.url, &node, &cache, &room));
        page.unwrap_or_else(|refusal| refusal)
    })?;
    Ok(node_handle)
}

/// Checks the request's credentials. A page that is not named here is for admins.
fn authorize(request: &Request, config: &Config, node_handle: &NodeHandle) -> Result<(), Reply> {
    let required = match request.url {
        "/health" | "/ready" => return Ok(()),
        "/metrics" => Privilege::User,
        _ => Privilege::Admin,
    };
    match &config.security {
        Some(security)
            if security.require_client_certificates && !request.caller.has_certificate =>
        {
            return Err(Reply::text(403, "show a client certificate\n"));
        }
        None if required == Privilege::Admin
            && request.host.is_some_and(|host| !is_own_host(host, config)) =>
        {
            return Err(Reply::text(403, "use an IP address, localhost or the node's own name\n"));
        }
        _ => {}
    }
    node_handle.with_node(|node| node.authenticator.clone())?.authorize(
        request.authorization,
        request.caller.address,
        required,
    )
}

/// Any web site can point a name of its own at this node, and then have a visitor's browser read the
/// console. A certificate would prevent that, so a node without one answers only to names it knows.
fn is_own_host(header: &[u8], config: &Config) -> bool {
    let header = String::from_utf8_lossy(header);
    let host =
        if header.ends_with(']') { header.trim_matches(['[', ']']) } else { host_of(&header) };
    let addresses = [&config.advertise, &config.peer_advertise].into_iter().chain(&config.http);
    let mut names = addresses.map(|address| host_of(address)).chain(["localhost"]);
    host.parse::<IpAddr>().is_ok() || names.any(|name| name.eq_ignore_ascii_case(host))
}

/// The pages under `/api` may take a few seconds.
fn page(
    url: &str,
    node_handle: &NodeHandle,
    cache: &OverviewCache,
    room: &PageRoom,
) -> Result<Reply, Reply> {
    let (path, query) = url.split_once('?').unwrap_or((url, ""));
    match path {
        "/" => Ok(Reply::found("text/html; charset=utf-8", INDEX)),
        "/console.css" => Ok(Reply::found("text/css; charset=utf-8", STYLE)),
        "/console.js" => Ok(Reply::found(JAVASCRIPT, SCRIPT)),
        "/history.js" => Ok(Reply::found(JAVASCRIPT, HISTORY)),
        "/draw.js" => Ok(Reply::found(JAVASCRIPT, DRAWING)),
        "/health" => Ok(probe_reply(node_handle.with_node(why_unhealthy).unwrap_or(None))),
        "/ready" => node_handle
            .with_node(|node| probe_reply(why_unhealthy(node).or_else(|| why_unready(node)))),
        "/metrics" => {
            node_handle.with_node(|node| Reply::found(PROMETHEUS, node_metrics::prometheus(node)))
        }
        "/api/overview" => console::overview(node_handle, cache),
        "/api/history" => console::history(node_handle, query, room),
        "/api/transaction" => console::transaction(node_handle, query),
        _ => Err(Reply::text(404, "try /, /metrics, /health or /ready\n")),
    }
}

fn probe_reply(problem: Option<&str>) -> Reply {
    problem.map_or_else(|| Reply::text(200, "ok\n"), |why| Reply::text(503, format!("{why}\n")))
}

/// The liveness probe fails only for what a restart might cure. A node that is recovering or cut
/// off is healthy.
fn why_unhealthy(node: &Shared) -> Option<&'static str> {
    let (worker_metrics, now) = (node.worker_metrics(), node.now());
    worker_metrics
        .iter()
        .any(|metrics| now - metrics.at >= STUCK_TIMEOUT)
        .then_some("a worker is stuck")
}

/// The readiness probe fails when clients would do better to ask another node.
fn why_unready(node: &Shared) -> Option<&'static str> {
    let worker_metrics = node.worker_metrics();
    let holds_replicas = worker_metrics.iter().any(|metrics| metrics.replicas > 0);
    if node.address_book.cluster().is_none() {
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
