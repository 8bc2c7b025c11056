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
    for (group, lost) in salvaged.replicas.iter().copied() {
        let name = match group {
            GroupId::MAP => "the shard map".into(),
            GroupId(shard) => format!("shard {shard}"),
        };
        match (lost, salvaged.is_accounted_for()) {
            (0, true) => println!("{name}: no entry is known to be lost"),
            (0, false) => println!("{name}: may have lost any number of its last log entries"),
            (_, true) => println!("{name}: its last {lost} log entries are lost"),
            (_, false) => println!("{name}: at least its last {lost} log entries are lost"),
        }
    }
    for GroupId(shard) in &salvaged.unfinished_copies {
        println!(
            "Shard {shard} is left in the middle of the split that made it, so it may start again \
             empty. All of its sound keys count among the writes that are not applied."
        );
    }
    match &salvaged.listing {
        Ok(None) => {}
        Ok(Some(listing)) => println!(
            "Some of those entries are sound, but may build on a damaged one, so they are not \
             applied. Their writes are listed in {}.",
            listing.display()
        ),
        Err(error) => println!(
            "Some sound writes are not applied, and could not be listed: {error}. To list them, \
             copy {} to a disk with more room, and salvage that copy. Start no node on it.",
            salvaged.original.display()
        ),
    }
    match salvaged.lost_writes {
        Some(0) => {}
        Some(lost) => println!(
            "The log's last {lost} synced writes are lost. Each may have held many acknowledged \
             transactions, of any shard."
        ),
        None => {
            println!("WITNESS is lost, so nothing shows how much is missing from the log's end.")
        }
    }
    if salvaged.has_lost_records {
        println!(
            "Some shard's newest writes are lost from within the log, and nothing shows whose."
        );
    }
    println!(
        "If the machine lost power, the writes of its last second may be missing without a trace. \
         The files as they were are in {}; delete that when you no longer need it. Now start the node.",
        salvaged.original.display()
    );
    Ok(())
}
