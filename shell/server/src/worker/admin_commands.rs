//! Parses an operator's `TALLYPORT verb ...` command, and renders its answer as JSON.

use tallyport_model::placement::{AdminAnswer, AdminRequest, RecoverRequest};

const USAGE: &str = "try TALLYPORT STATUS, TALLYPORT INIT nodes [shards] or \
                     TALLYPORT DECOMMISSION host:port";

/// `users_edition` names the users under which the command was let in.
pub fn parse(verb: &str, arguments: &[String], users_edition: u64) -> Result<AdminRequest, String> {
    let count = |word: &String| match word.parse() {
        Ok(count @ 1..) => Ok(count),
        _ => Err("a count must be from 1 to 65535"),
    };
    Ok(match (verb, arguments) {
        ("status", []) => AdminRequest::Status,
        ("init", [nodes]) => AdminRequest::Init { nodes: count(nodes)?, shards: None },
        ("init", [nodes, shards]) => {
            AdminRequest::Init { nodes: count(nodes)?, shards: Some(count(shards)?) }
        }
        ("decommission", [node]) => AdminRequest::Decommission { node: node.clone() },
        ("trust-disk", []) => {
            AdminRequest::UnderUsers(users_edition, AdminRequest::TrustDisk.into())
        }
        ("overview", []) => AdminRequest::Overview,
        ("recover", [run, mode, lost @ ..]) if mode == "report" || mode == "accept-data-loss" => {
            AdminRequest::Recover(RecoverRequest {
                run: run.parse().map_err(|_| "use `tallyport recover`")?,
                lost: lost.to_vec(),
                accept_data_loss: mode != "report",
            })
        }
        _ => return Err(USAGE.to_owned()),
    })
}

pub fn render(answer: &AdminAnswer) -> String {
    let json = match answer {
        // Bare, so that it is what `tallyport status --json` prints.
        AdminAnswer::Status(status) => serde_json::to_string(status),
        other => serde_json::to_string(other),
    };
    json.expect("an answer is plain data")
}
