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

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: Host,
    #[command(flatten)]
    key: RecoveryKey,
}

pub fn run(Args { host, key }: Args) -> Result<()> {
    let key = key.load()?;
    let (node, mut admin) = (&host.host, Admin::with_retries(host.client()?));
    let mut progress = Progress::new();
    let (replicas, fenced, awaits, has_suspended_users) = loop {
        match admin.trust_disk(key.as_deref())? {
            AdminAnswer::DiskTrusted { replicas, fenced, awaits, has_suspended_users } => {
                break (replicas, fenced, awaits, has_suspended_users);
            }
            other => progress.show(reason_to_wait(other)?),
        }
        sleep(POLL_INTERVAL);
    };
    if replicas == 0 {
        println!("no replica on {node} was waiting");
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
