//! The `tallyport` command. A failure exits non-zero with one line that says what to do.

mod admin;
mod dev;
mod node;
mod progress;
mod status;

use std::process::ExitCode;

use clap::{Parser, error::ErrorKind};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded, replicated key-value store where one transaction spans many shards.
#[derive(Parser)]
#[command(name = "tallyport", version)]
enum Command {
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Run one node
    Node(node::Args),
    /// Form a cluster from nodes that are running, once
    Init(admin::InitArgs),
    /// Say whether the cluster is well, and how many more failures it can take
    Status(status::Args),
    /// Move everything off a node, and remove it from the cluster
    Decommission(admin::DecommissionArgs),
    /// Load, run and check a game economy's trades
    Workload(tallyport_workload::Args),
}

fn main() -> ExitCode {
    let result = match Command::try_parse() {
        Ok(Command::Dev(args)) => dev::run(args),
        Ok(Command::Node(args)) => node::run(args),
        Ok(Command::Init(args)) => admin::init(args),
        Ok(Command::Status(args)) => status::run(args),
        Ok(Command::Decommission(args)) => admin::decommission(args),
        Ok(Command::Workload(args)) => tallyport_workload::run(args),
        Err(error) => return misuse(error),
    };
    result.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn misuse(error: clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    let complaint: Vec<_> =
        text.lines().take_while(|line| !line.is_empty()).map(str::trim).collect();
    eprintln!("{}; see --help", complaint.join(" "));
    ExitCode::from(2)
}

/// Checks the shape of a `HOST:PORT` argument.
fn address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port))
            if !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0) =>
        {
            Ok(text.to_owned())
        }
        _ => Err("write it as HOST:PORT"),
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
