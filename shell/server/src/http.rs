//! `--http`: `/health` for a load balancer and `/metrics` for Prometheus, on a thread of their own.

use std::{
    net::TcpListener,
    sync::{Arc, Mutex, Weak},
};

use anyhow::Result;
use tallyport_tls::NodeTls;

use crate::{
    life::Shared,
    metrics,
    users::{Need, Warden},
    web::{self, Reply, Request},
};

/// The node being described. It is held only while locked, so it is never kept from closing.
pub struct Http(Arc<Mutex<Weak<Shared>>>);

impl Http {
    pub fn serve(listener: TcpListener, tls: Option<NodeTls>) -> Result<Http> {
        let subject = Arc::<Mutex<Weak<Shared>>>::default();
        let http = Http(subject.clone());
        web::serve(listener, tls, move |request| {
            let lock = || subject.lock().expect("a panic stops the node");
            let warden = lock().upgrade().map(|node| node.warden.clone());
            let Some(warden) = warden else { return Reply::text(503, "starting\n") };
            match authorize(request, &warden) {
                Ok(()) => page(request.url, lock().upgrade().as_deref()),
                Err(refusal) => refusal,
            }
        })?;
        Ok(http)
    }

    pub fn describe(&self, node: Weak<Shared>) {
        *self.0.lock().expect("a panic stops the node") = node;
    }
}

/// A page that is not named here is for admins.
fn authorize(request: &Request, warden: &Warden) -> Result<(), Reply> {
    match request.url {
        "/health" => Ok(()),
        "/metrics" => warden.authorize(request.authorization, Need::User),
        _ => warden.authorize(request.authorization, Need::Admin),
    }
}

fn page(path: &str, node: Option<&Shared>) -> Reply {
    let (status, body) = match (path, node) {
        ("/health", Some(node)) if node.roster.cluster().is_some() => (200, "ok\n".to_owned()),
        ("/metrics", Some(node)) => (200, metrics::figures(node).into_iter().map(line).collect()),
        ("/health" | "/metrics", _) => (503, "not in a cluster yet\n".into()),
        _ => (404, "try /health or /metrics\n".into()),
    };
    Reply::text(status, body)
}

fn line((_, name, value): (&str, &str, u64)) -> String {
    let (name, kind) = match name.strip_prefix("total_") {
        Some(counted) => (format!("tallyport_{counted}_total"), "counter"),
        None => (format!("tallyport_{name}"), "gauge"),
    };
    format!("# TYPE {name} {kind}\n{name} {value}\n")
}
