//! Parses an operator's `TALLYPORT verb ...` command, and renders its answer as JSON.

use tallyport_model::{
    Slot,
    placement::{AdminAnswer, AdminRequest, NodeSelector, RecoverRequest, Setting},
    users::DEFAULT_USER,
    version::Version,
};

use crate::{auth::RecoveryKey, shared::Shared};

const USAGE: &str = "try TALLYPORT STATUS, TALLYPORT INIT nodes [shards] or \
                     TALLYPORT DECOMMISSION host:port";

const WRONG_KEY: &str = "that is not this node's recovery key, which changes at each start";

/// What is known of whoever sent a command.
#[derive(Clone, Copy)]
pub struct Sender<'a> {
    user: &'a str,
    /// Names the users under which the command was let in.
    users_edition: u64,
    /// They need not be shown to be an admin still, since they have the key or anyone is one.
    is_beyond_doubt: bool,
    key: &'a RecoveryKey,
}

impl<'a> Sender<'a> {
    pub fn new(node: &'a Shared, user: &'a str, users_edition: u64) -> Sender<'a> {
        let policy = node.authenticator.policy();
        let is_open = policy.admit(DEFAULT_USER, None).is_some_and(|anyone| anyone.is_admin);
        Sender { user, users_edition, is_beyond_doubt: is_open, key: &node.recovery_key }
    }

    fn sends(self, request: AdminRequest) -> AdminRequest {
        let (edition, needs_majority) = (self.users_edition, !self.is_beyond_doubt);
        AdminRequest::UnderUsers { edition, needs_majority, request: request.into() }
    }
}

pub fn parse(verb: &str, arguments: &[String], sender: Sender) -> Result<AdminRequest, String> {
    let count = |word: &String| match word.parse() {
        Ok(count @ 1..) => Ok(count),
        _ => Err("a count must be from 1 to 65535"),
    };
    let replica_count = |word: &String| word.parse().map_err(|_| "give 3 or 5 replicas");
    let init = |nodes, shards: &[String], replicas| {
        let shards = shards.first().map(count).transpose()?;
        count(nodes).map(|nodes| AdminRequest::Init { nodes, shards, replicas })
    };
    Ok(match (verb, arguments) {
        ("status", []) => AdminRequest::Status,
        ("init", [nodes, shards @ ..]) if shards.len() <= 1 => init(nodes, shards, None)?,
        ("init", [nodes, shards @ .., word, replicas])
            if shards.len() <= 1 && word.eq_ignore_ascii_case("replicas") =>
        {
            init(nodes, shards, Some(replica_count(replicas)?))?
        }
        ("replicas", [count]) => AdminRequest::Configure(Setting::Replicas(replica_count(count)?)),
        ("finalize", [version]) => {
            AdminRequest::Finalize(Version(version.parse().map_err(|_| "give a cluster version")?))
        }
        ("leader-zones", zones) => AdminRequest::Configure(Setting::LeaderZones(zones.to_vec())),
        ("maintenance", [seconds]) => AdminRequest::Configure(Setting::Maintenance(
            seconds.parse().map_err(|_| "give a number of seconds, or 0 to end it")?,
        )),
        ("can-stop", nodes @ [_, ..]) => AdminRequest::CanStop(NodeSelector::Named(nodes.to_vec())),
        ("can-stop-zone", [zone]) => AdminRequest::CanStop(NodeSelector::Zone(zone.clone())),
        ("decommission", [node]) => AdminRequest::Decommission { node: node.clone() },
        ("with-key", [key, verb, arguments @ ..]) if !verb.eq_ignore_ascii_case("with-key") => {
            if !sender.key.matches(key) {
                return Err(WRONG_KEY.to_owned());
            }
            parse(&verb.to_lowercase(), arguments, Sender { is_beyond_doubt: true, ..sender })?
        }
        ("trust-disk", []) => sender.sends(AdminRequest::TrustDisk { user: sender.user.into() }),
        ("split", [slot]) => {
            AdminRequest::Split(Slot(slot.parse().map_err(|_| "give the number of a slot")?))
        }
        ("overview", []) => AdminRequest::Overview,
        ("recover", [run, mode, lost @ ..]) if mode == "report" || mode == "accept-data-loss" => {
            sender.sends(AdminRequest::Recover(RecoverRequest {
                run: run.parse().map_err(|_| "use `tallyport recover`")?,
                lost: lost.to_vec(),
                accept_data_loss: mode != "report",
                user: sender.user.into(),
            }))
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
