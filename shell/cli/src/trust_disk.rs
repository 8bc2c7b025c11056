//! `tallyport trust-disk`: ends a node's wait for evidence that its disk is current.

use anyhow::{Result, bail};
use tallyport_model::placement::AdminAnswer;

use crate::{
    admin::{Admin, reason_to_wait},
    options::Host,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: Host,
}

pub fn run(Args { host }: Args) -> Result<()> {
    let node = &host.host;
    match Admin::without_retries(host.client()?).trust_disk()? {
        AdminAnswer::DiskTrusted { replicas: 0 } => println!("no replica on {node} was waiting"),
        AdminAnswer::DiskTrusted { replicas } => {
            println!("{replicas} replicas on {node} now take part, with the disk as it is");
            println!("if it was moved or copied, erase the other copies: none may ever run again");
            println!(
                "if it is an older copy, missing nodes that return may overrule what it acknowledges"
            );
        }
        other => bail!(reason_to_wait(other)?),
    }
    Ok(())
}
