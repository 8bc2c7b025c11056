//! `tallyport salvage`: makes a stopped node whose log is damaged start again, with what is left.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tallyport_model::GroupId;

#[derive(clap::Args)]
#[command(after_help = "This is for the last copy of some shards, before `tallyport recover`. A \
    node whose shards have a majority elsewhere repairs itself, and needs nothing of the kind.")]
pub struct Args {
    /// The data directory of a node that is not running
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> Result<()> {
    let salvaged = tallyport_server::salvage(&dir)
        .with_context(|| format!("cannot salvage {}", dir.display()))?;
    for (group, lost) in salvaged.replicas {
        let name = match group {
            GroupId::MAP => "the shard map".into(),
            GroupId(shard) => format!("shard {shard}"),
        };
        match lost {
            0 => println!("{name}: no entry is known to be lost"),
            _ => println!("{name}: its last {lost} log entries are lost"),
        }
    }
    println!(
        "Any shard may also have lost its very last write. The files as they were are in {}; \
         delete that when you no longer need it. Now start the node.",
        salvaged.original.display()
    );
    Ok(())
}
