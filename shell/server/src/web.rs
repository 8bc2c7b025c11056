//! The pages on the `--http` port: health probes, Prometheus metrics and the console.
//!
//! Nothing here changes the cluster, and no worker ever waits for a page.
//!
//! | module | contents |
//! |---|---|
//! | [`node_handle`] | how a page's thread reads the node, and sends it a request |
//! | [`probes`] | whether the node is alive, can serve clients, and has caught up |
//! | [`newcomer`] | remembering across a restart that a new node has yet to be ready |
//! | [`can_stop`] | whether the cluster can spare some nodes |
//! | [`node_metrics`] | the node's metrics, for `INFO` and Prometheus |
//! | [`prometheus`] | those metrics, their help and the histograms, as `/metrics` has them |
//! | [`console_metrics`] | the metrics that a node sends to other nodes' consoles |
//! | [`console`] | the cluster's overview, the lookup of an ID, and a key's history |

mod can_stop;
mod console;
mod console_metrics;
pub(crate) mod newcomer;
mod node_handle;
mod node_metrics;
mod probes;
mod prometheus;
mod redis_info;
mod user_rates;
mod users;

use std::{
    io,
    net::{IpAddr, TcpListener},
    sync::Arc,
};

use console::{OverviewCache, PageRoom};
pub use console_metrics::{CONSOLE_METRICS_INTERVAL, take_console_metrics};
pub use node_handle::NodeHandle;
pub use node_metrics::info_fields;
use tallyport_tls::host_of;
pub use user_rates::UserMeter;

use crate::{
    auth::Privilege,
    config::{Config, Security},
    net::http::{self, Reply, Request},
};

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
            .and_then(|()| page(request, &config, &node, &cache, &room));
        page.unwrap_or_else(|refusal| refusal)
    })?;
    probes::watch_readiness(node_handle.clone())?;
    Ok(node_handle)
}

/// Checks the request's credentials. A page that is not named here is for admins.
fn authorize(request: &Request, config: &Config, node_handle: &NodeHandle) -> Result<(), Reply> {
    let required = match request.url {
        "/health" | "/serving" | "/ready" => return Ok(()),
        "/metrics" | "/can-stop" => Privilege::User,
        url if url.starts_with("/can-stop?") => Privilege::User,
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

/// `/can-stop` and the pages under `/api` may take a few seconds.
fn page(
    request: &Request,
    config: &Config,
    node_handle: &NodeHandle,
    cache: &OverviewCache,
    room: &PageRoom,
) -> Result<Reply, Reply> {
    let (path, query) = request.url.split_once('?').unwrap_or((request.url, ""));
    match path {
        "/" => Ok(Reply::found("text/html; charset=utf-8", INDEX)),
        "/console.css" => Ok(Reply::found("text/css; charset=utf-8", STYLE)),
        "/console.js" => Ok(Reply::found(JAVASCRIPT, SCRIPT)),
        "/history.js" => Ok(Reply::found(JAVASCRIPT, HISTORY)),
        "/draw.js" => Ok(Reply::found(JAVASCRIPT, DRAWING)),
        "/health" => Ok(probes::health(node_handle)),
        "/serving" => probes::serving(node_handle),
        "/ready" => probes::ready(node_handle),
        "/can-stop" => can_stop::can_stop(node_handle, query, &config.advertise),
        "/metrics" => node_handle.with_node(|node| prometheus::page(node, request.accept)),
        "/api/overview" => console::overview(node_handle, cache),
        "/api/history" => console::history(node_handle, query, room),
        "/api/transaction" => console::transaction(node_handle, query),
        _ => Err(Reply::text(404, "try /, /metrics, /health, /serving or /ready\n")),
    }
}
