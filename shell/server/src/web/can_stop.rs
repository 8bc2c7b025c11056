//! The answer to `/can-stop`, which asks every node and so may take a second or two.

use percent_encoding::percent_decode_str;
use tallyport_model::placement::{AdminAnswer, AdminRequest, NodeSelector};
use tallyport_node::Input;

use super::NodeHandle;
use crate::{clients::console_requests::ConsoleResponse, net::http::Reply};

/// With no query, the question is about this node, whose client address is `own`.
pub fn can_stop(node_handle: &NodeHandle, query: &str, own: &str) -> Result<Reply, Reply> {
    let usage = || Reply::text(400, "ask about one ?zone=NAME, or ?node=HOST:PORT&node=...\n");
    let request = AdminRequest::CanStop(parse(query, own).ok_or_else(usage)?);
    Ok(match node_handle.ask(|ticket| Input::Admin(ticket, request))? {
        ConsoleResponse::Admin(AdminAnswer::CanStop) => Reply::text(200, "ok\n"),
        ConsoleResponse::Admin(
            AdminAnswer::CannotStop(why) | AdminAnswer::Waiting(why) | AdminAnswer::Refused(why),
        ) => Reply::text(503, format!("{why}\n")),
        _ => Reply::text(503, "the node did not answer\n"),
    })
}

/// A parameter that was ignored would make a yes mean less than the asker thinks.
fn parse(query: &str, own: &str) -> Option<NodeSelector> {
    let values_of = |name: &str| -> Option<Vec<String>> {
        let decode = |it| Some(percent_decode_str(it).decode_utf8().ok()?.into_owned());
        query.split('&').map(|pair| decode(pair.strip_prefix(name)?)).collect()
    };
    match values_of("zone=").as_deref() {
        _ if query.is_empty() => Some(NodeSelector::Named(vec![own.to_owned()])),
        Some([zone]) => Some(NodeSelector::Zone(zone.clone())),
        _ => values_of("node=").map(NodeSelector::Named),
    }
}
