//! `--http`: `/health` for a load balancer and `/metrics` for Prometheus, on a thread of their own.

use std::{
    net::TcpListener,
    sync::{Arc, Mutex, Weak},
};

use anyhow::{Result, anyhow};
use tiny_http::{Response, Server};

use crate::{life::Shared, metrics};

/// The node being described. It is held only while locked, so it is never kept from closing.
pub struct Http(Arc<Mutex<Weak<Shared>>>);

impl Http {
    pub fn serve(listener: TcpListener) -> Result<Http> {
        let server = Server::from_listener(listener, None).map_err(|error| anyhow!(error))?;
        let subject = Arc::<Mutex<Weak<Shared>>>::default();
        let http = Http(subject.clone());
        std::thread::Builder::new().name("http".into()).spawn(move || {
            for request in server.incoming_requests() {
                let node = subject.lock().expect("a panic stops the node");
                let (code, body) = page(request.url(), node.upgrade().as_deref());
                drop(node);
                _ = request.respond(Response::from_string(body).with_status_code(code));
            }
        })?;
        Ok(http)
    }

    pub fn describe(&self, node: Weak<Shared>) {
        *self.0.lock().expect("a panic stops the node") = node;
    }
}

fn page(path: &str, node: Option<&Shared>) -> (u16, String) {
    match (path, node) {
        ("/health", Some(node)) if node.roster.cluster().is_some() => (200, "ok\n".into()),
        ("/metrics", Some(node)) => (200, metrics::figures(node).into_iter().map(line).collect()),
        ("/health" | "/metrics", _) => (503, "not in a cluster yet\n".into()),
        _ => (404, "try /health or /metrics\n".into()),
    }
}

fn line((_, name, value): (&str, &str, u64)) -> String {
    let (name, kind) = match name.strip_prefix("total_") {
        Some(counted) => (format!("tallyport_{counted}_total"), "counter"),
        None => (format!("tallyport_{name}"), "gauge"),
    };
    format!("# TYPE {name} {kind}\n{name} {value}\n")
}
