//! `--http`: who may see which of the [`Monitor`]'s pages.

use std::{net::TcpListener, sync::Arc};

use anyhow::Result;
use tallyport_tls::NodeTls;

use crate::{monitor::Monitor, users::Need, web};

pub fn serve(listener: TcpListener, tls: Option<NodeTls>) -> Result<Arc<Monitor>> {
    let monitor = Arc::<Monitor>::default();
    let pages = monitor.clone();
    web::serve(listener, tls, move |request| {
        let admitted = need(request.url).map_or(Ok(()), |need| {
            pages.with_node(|node| node.warden.clone())?.authorize(request.authorization, need)
        });
        admitted.and_then(|()| pages.page(request.url)).unwrap_or_else(|refusal| refusal)
    })?;
    Ok(monitor)
}

/// A page that is not named here is for admins.
fn need(url: &str) -> Option<Need> {
    match url {
        "/health" | "/ready" => None,
        "/metrics" => Some(Need::User),
        _ => Some(Need::Admin),
    }
}
