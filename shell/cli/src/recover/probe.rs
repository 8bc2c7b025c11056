//! Making sure that the nodes which are named as lost do not answer the command itself.
//!
//! A node that its peers cannot reach may only be cut off from them, and still be serving clients. So
//! its address must be silent, or whatever answers there must be known to be something else.

use std::{io::ErrorKind, thread, time::Duration};

use anyhow::{Result, bail, ensure};
use tallyport_client::{Client, Credentials, Error, redis};
use tallyport_model::{placement::Status, quorum_recovery::LostNode, sync_clock::STAGGERED};
use tallyport_redis::NOT_JOINED;

/// A running node answers `status` within this time, even if it can reach no other.
const TIMEOUT: Duration = Duration::from_secs(2);

/// `ours` is the status that the survivors give.
pub fn ensure_gone(lost: &[LostNode], ours: &Status, credentials: &Credentials) -> Result<()> {
    let probe = |node: &LostNode| {
        let client = Client::new([&node.addr]).with_credentials(credentials.clone());
        let reply = client.with_reply_timeout(TIMEOUT).call(redis::cmd("TALLYPORT").arg("STATUS"));
        judge(node, ours, reply)
    };
    thread::scope(|scope| {
        let probes: Vec<_> = lost.iter().map(|node| scope.spawn(|| probe(node))).collect();
        probes.into_iter().try_for_each(|it| it.join().expect("a probe does not panic"))
    })
}

fn judge(
    LostNode { addr, id, never_joined }: &LostNode,
    ours: &Status,
    reply: Result<String, Error>,
) -> Result<()> {
    let why = match reply.map(|json| serde_json::from_str::<Status>(&json)) {
        Ok(Ok(theirs)) => {
            // A node of another cluster does not count: it is the original of which ours is a copy.
            let is_alive = theirs.verdict.contains(STAGGERED)
                || theirs.cluster == ours.cluster
                    && theirs.nodes.iter().any(|it| it.up && it.id == *id);
            ensure!(
                !is_alive,
                "{addr} is alive, though the other nodes cannot reach it; mend the network, or stop it"
            );
            return Ok(());
        }
        Ok(Err(unreadable)) => unreadable.to_string(),
        Err(error) if is_silence(&error) || is_from_no_member(&error) => return Ok(()),
        Err(error) => error.to_string(),
    };
    // The original of a copy need not accept the copy's login or certificates.
    let is_replaced = ours.nodes.iter().any(|it| it.up && it.addr == *addr && it.id != *id);
    if *never_joined || is_replaced {
        return Ok(());
    }
    bail!(
        "{addr} may be alive, since something answers there and does not say what it is ({why}); mend \
         the certificates, the login or the network, or stop it"
    )
}

/// Whether nothing came back. A proxy for a dead node accepts a connection, and then ends it.
fn is_silence(error: &Error) -> bool {
    let (Error::Unreachable { cause, .. } | Error::Unsettled { cause, .. }) = error else {
        return false;
    };
    // TLS reports whatever it finds wrong with the other side's bytes as invalid data.
    cause.is_io_error() && io_kind(cause) != Some(ErrorKind::InvalidData)
}

fn io_kind(cause: &redis::RedisError) -> Option<ErrorKind> {
    type Shared = std::sync::Arc<dyn std::error::Error + Send + Sync>;
    let source = std::error::Error::source(cause)?;
    let inner = source.downcast_ref::<Shared>().map_or(source, |it| it.as_ref());
    inner.downcast_ref().map(std::io::Error::kind)
}

/// Whether a node that is in no cluster gave this error, or a server that is no node at all.
fn is_from_no_member(error: &Error) -> bool {
    match error {
        Error::Unreachable { cause, .. } | Error::Unsettled { cause, .. } => {
            cause.code().zip(cause.detail()) == NOT_JOINED.split_once(' ')
        }
        Error::Refused(line) => line.starts_with("ERR unknown command"),
        Error::Unexpected(_) => false,
    }
}
