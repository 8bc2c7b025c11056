//! The options that several commands have.

use anyhow::Result;
use clap::value_parser;
use tallyport_client::{Client, CredentialOptions, Members};
use tallyport_model::Slot;

pub use crate::values::address;

#[derive(clap::Args)]
pub struct Host {
    /// Any node's client address
    #[arg(long, value_name = "HOST:PORT", value_parser = address, default_value = "127.0.0.1:6379")]
    #[arg(env = "TALLYPORT_HOST")]
    pub host: String,
    #[command(flatten)]
    pub credentials: CredentialOptions,
}

impl Host {
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new([&self.host]).with_credentials(self.credentials.load()?))
    }
}

// For a command that may outlive the nodes that it starts with.
#[derive(clap::Args)]
pub struct Hosts {
    /// The client addresses of one or more nodes. The command finds the others, and goes on through them
    #[arg(long, value_name = "HOST:PORT,...", value_parser = address, value_delimiter = ',')]
    #[arg(env = "TALLYPORT_HOST", default_value = "127.0.0.1:6379")]
    host: Vec<String>,
    #[command(flatten)]
    credentials: CredentialOptions,
}

impl Hosts {
    pub fn follow(&self) -> Result<Members> {
        Ok(Members::follow(self.host.clone(), self.credentials.load()?))
    }
}

#[derive(clap::Args)]
pub struct Shards {
    /// How many shards a new cluster has, for good [default: two for each worker thread]
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(Slot::COUNT)))]
    pub shards: Option<u16>,
}
