//! The `tallyport` command. A failure exits non-zero with one line that says what to do.

mod admin;
mod allocator;
mod backup;
mod certs;
mod decommission;
mod dev;
mod history;
mod import;
mod init;
mod log_queue;
mod maintenance;
mod node;
mod options;
mod placement;
mod progress;
mod recover;
mod salvage;
mod settings;
mod shards;
mod split;
mod status;
mod trust_disk;
mod upgrade;
mod values;

use std::{
    hash::{BuildHasher, RandomState},
    io::Write,
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser, error::ErrorKind};
use rustix::fs::Mode;

/// A sharded, replicated key-value store where one transaction spans many shards.
#[derive(Parser)]
#[command(name = "tallyport", version = env!("TALLYPORT_VERSION"))]
enum Command {
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Run one node
    Node(node::Args),
    /// Form a cluster from nodes that are running, once
    Init(init::Args),
    /// Say whether the cluster is well, and how many more failures it can take
    Status(status::Args),
    /// Change how many replicas every shard has, while the cluster serves
    Replicas(placement::ReplicasArgs),
    /// Keep every shard's leader in these zones, for as long as they are up
    LeaderZones(placement::LeaderZonesArgs),
    /// Exit with 0 only if every shard would keep a caught-up majority without these nodes
    CanStop(maintenance::CanStopArgs),
    /// Suspend --dead-after and rebalancing, while machines are stopped on purpose
    #[command(subcommand)]
    Maintenance(maintenance::MaintenanceCommand),
    /// Move everything off a node, and remove it from the cluster
    Decommission(decommission::Args),
    /// Divide the shard that holds a key in two, while it goes on serving
    Split(split::Args),
    /// Show which releases the nodes run, or end an upgrade once all run the new one
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// List the shards that lost nodes took the majority of, and rebuild them if told to
    Recover(recover::Args),
    /// Let the node at --host serve without evidence that its disk is current. If the disk is
    /// an old copy, or another copy of it ever runs again, acknowledged writes can be lost
    TrustDisk(trust_disk::Args),
    /// Make a stopped node whose log is damaged start again, with all that can still be read
    Salvage(salvage::Args),
    /// Copy one snapshot of the whole cluster, outcomes included, while it goes on serving
    Backup(backup::BackupArgs),
    /// Put a backup into an empty cluster of any size, or keep a standby close behind a continuous one
    Restore(backup::RestoreArgs),
    /// Write a backup's keys as lines of JSON, with no cluster
    Export(backup::ExportArgs),
    /// End a standby's following, and open it for reads and writes
    Promote(backup::PromoteArgs),
    /// Copy the keys of a running Redis or Redis Cluster, and verify the copy
    Import(import::Args),
    /// Turn the record of committed transactions on or off, or list those that changed a key
    #[command(subcommand)]
    History(history::HistoryCommand),
    /// Print committed transactions as lines of JSON, whole and in commit order
    Changes(history::ChangesArgs),
    /// Load, run and check a game economy's trades
    Workload(Box<tallyport_workload::Args>),
    /// Make a secure cluster's certificates, and its first admin's password
    Certs(certs::Args),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each of these commands into a directory
    ManPages { dir: PathBuf },
}

fn main() -> ExitCode {
    tallyport_server::abort_on_panic();
    // The standard library keys its hashers from the operating system's entropy.
    tallyport_model::seed_hash_tables([0, 1].map(|word| RandomState::new().hash_one(word)));
    if let Some(status) = backup::job_process() {
        return status;
    }
    let program = settings::with_file(settings::with_environment(Command::command()));
    let parse = |program: clap::Command| Command::from_arg_matches(&program.try_get_matches()?);
    let result = match program.map(parse) {
        Ok(Ok(command)) => run(command),
        Ok(Err(error)) => return report_usage_error(error),
        Err(error) => Err(error),
    };
    result.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            match error.is::<backup::Partial>() || error.is::<import::Partial>() {
                true => ExitCode::from(backup::Partial::EXIT_CODE),
                false => ExitCode::FAILURE,
            }
        },
        |()| ExitCode::SUCCESS,
    )
}

fn run(command: Command) -> Result<()> {
    if matches!(command, Command::Node(_) | Command::Salvage(_) | Command::Backup(_)) {
        // Their files hold every value, and most are made by libraries that take no mode.
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
    }
    match command {
        Command::Dev(args) => dev::run(args),
        Command::Node(args) => node::run(args),
        Command::Init(args) => init::run(args),
        Command::Status(args) => status::run(args),
        Command::Replicas(args) => placement::replicas(args),
        Command::LeaderZones(args) => placement::leader_zones(args),
        Command::CanStop(args) => maintenance::can_stop(args),
        Command::Maintenance(command) => maintenance::maintenance(command),
        Command::Decommission(args) => decommission::run(args),
        Command::Split(args) => split::run(args),
        Command::Upgrade(command) => upgrade::run(command),
        Command::Recover(args) => recover::run(args),
        Command::TrustDisk(args) => trust_disk::run(args),
        Command::Salvage(args) => salvage::run(args),
        Command::Backup(args) => backup::backup(args),
        Command::Restore(args) => backup::restore(args),
        Command::Export(args) => backup::export(args),
        Command::Promote(args) => backup::promote(args),
        Command::History(command) => history::history(command),
        Command::Import(args) => import::run(args),
        Command::Changes(args) => history::changes(args),
        Command::Workload(args) => tallyport_workload::run(*args),
        Command::Certs(args) => certs::run(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "tallyport", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
        Command::ManPages { dir } => std::fs::create_dir_all(&dir)
            .and_then(|()| clap_mangen::generate_to(Command::command(), &dir))
            .with_context(|| format!("choose another directory than {}", dir.display())),
    }
}

fn report_usage_error(error: clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    eprintln!("{}; see --help", settings::complaint(&error));
    ExitCode::from(2)
}
