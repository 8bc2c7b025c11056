//! `tallyport trust-disk`: ends a node's wait for evidence that its disk is current, and fences the
//! nodes that are absent.

use std::thread::sleep;

use anyhow::Result;
use tallyport_model::placement::AdminAnswer;

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::{Host, RecoveryKey},
    progress::Progress,
};

/// What a node says that is still starting, or has yet to act on the operator's word.
const NOT_BEGUN: &str = "waiting to begin";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: Host,
    #[command(flatten)]
    key: RecoveryKey,
}

pub fn run(Args { host, key }: Args) -> Result<()> {
    let key = key.load()?;
    let (node, mut admin) = (host.only()?, Admin::with_retries(host.client()?));
    let mut progress = Progress::new();
    let mut has_begun = false;
    let (replicas, fenced, awaits, has_suspended_users) = loop {
        match admin.trust_disk(key.as_deref())? {
            AdminAnswer::DiskTrusted { replicas, fenced, awaits, has_suspended_users } => {
                break (replicas, fenced, awaits, has_suspended_users);
            }
            other => {
                let reason = reason_to_wait(other)?;
                has_begun |= reason != NOT_BEGUN;
                progress.show(reason);
            }
        }
        sleep(POLL_INTERVAL);
    };
    if replicas == 0 {
        println!("{}", nothing_waits(node, has_begun));
        return Ok(());
    }
    match awaits {
        Some(what) => println!(
            "the disk of {node} is trusted until its process ends, but its replicas STILL WAIT: {what}"
        ),
        None => println!("{replicas} replicas on {node} now take part, with the disk as it is"),
    }
    if !fenced.is_empty() {
        println!(
            "fenced {}: a fenced node that returns joins as a new one, and keeps its files if they \
             hold writes that the cluster lacks",
            fenced.join(", ")
        );
    }
    println!("if the disk was moved or copied, erase the other copies: none may ever run again");
    if has_suspended_users {
        println!(
            "these disks are too old to say which users have been deleted, so EVERY OTHER USER IS \
             SWITCHED OFF; review `ACL LIST`, and run `ACL SETUSER NAME on` for each that should stay"
        );
    } else {
        println!(
            "if it is an older copy, check your users, since one that was deleted may be back"
        );
    }
    Ok(())
}

/// What to say if no replica waits. A node keeps a command only in memory, so if it gives this answer
/// after it `has_begun`, it has forgotten what it did.
fn nothing_waits(node: &str, has_begun: bool) -> String {
    if !has_begun {
        return format!("no replica on {node} was waiting");
    }
    format!(
        "no replica on {node} waits any more, but the node restarted or lost track of this command, \
         and cannot say what it did: it MAY HAVE FENCED the absent nodes, gone on without their \
         writes, and switched off every other user; check `tallyport status` and `ACL LIST`"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_the_node_has_forgotten_does_not_claim_to_have_done_nothing() {
        assert_eq!(nothing_waits("a:1", false), "no replica on a:1 was waiting");
        let forgotten = nothing_waits("a:1", true);
        assert!(forgotten.contains("MAY HAVE FENCED") && !forgotten.contains("was waiting"));
    }
}
