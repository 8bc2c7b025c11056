//! The options that several commands have.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{
    builder::{PossibleValuesParser, TypedValueParser},
    value_parser,
};
use tallyport_client::{Client, CredentialOptions, Members};
use tallyport_model::Slot;

pub use crate::values::address;
use crate::{admin::Admin, certs::renewal};

#[derive(clap::Args)]
pub struct Host {
    /// Any node's client address. Of several, the first that answers is used
    #[arg(long, value_name = "HOST:PORT,...", value_parser = address, value_delimiter = ',')]
    #[arg(env = "TALLYPORT_HOST", default_value = "127.0.0.1:6379")]
    host: Vec<String>,
    #[command(flatten)]
    pub credentials: CredentialOptions,
}

impl Host {
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(&self.host).with_credentials(self.credentials.load()?))
    }

    /// A client of each node, or nothing if that does not answer. Unlike a client of several nodes, it accepts one
    /// that is in no cluster.
    pub fn clients_of_each(&self) -> Result<impl Iterator<Item = Option<Client>>> {
        let credentials = self.credentials.load()?;
        Ok(self.host.iter().map(move |host| {
            let client = || Client::new([host]).with_credentials(credentials.clone());
            Admin::without_retries(client()).status().is_ok().then(client)
        }))
    }

    pub fn has_several(&self) -> bool {
        self.host.len() > 1
    }

    /// The address, for a command that acts on the very node that it names.
    pub fn only(&self) -> Result<&str> {
        ensure!(self.host.len() == 1, "this command acts on one node; name that one with --host");
        Ok(&self.host[0])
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
    /// One of the addresses that were given, counted round and round.
    pub fn nth(&self, index: usize) -> &str {
        &self.host[index % self.host.len()]
    }

    pub fn follow(&self) -> Result<Members> {
        let credentials = self.credentials.load()?;
        let members = Members::follow(self.host.clone(), credentials.clone());
        renewal::watch_for_command(self.credentials.clone(), credentials, members.clone())?;
        Ok(members)
    }
}

#[derive(clap::Args)]
pub struct RecoveryKey {
    /// The file RECOVERY_KEY from the directory of the node at --host, which asks for it if too few
    /// nodes answer to confirm that you are still an admin
    #[arg(long, value_name = "FILE", help_heading = "Security")]
    key_file: Option<PathBuf>,
}

impl RecoveryKey {
    pub fn load(&self) -> Result<Option<String>> {
        let Some(path) = &self.key_file else { return Ok(None) };
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read --key-file {}", path.display()))?;
        Ok(Some(text.trim_start_matches('\u{feff}').trim().to_owned()))
    }
}

#[derive(clap::Args)]
pub struct Shards {
    /// How many shards a new cluster begins with [default: two for each worker thread, or more in a small cluster]
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(Slot::COUNT)))]
    pub shards: Option<u16>,
    /// How many replicas each shard of a new cluster has [default: 3, or one on each node]
    #[arg(long, value_parser = replica_count())]
    pub replicas: Option<u8>,
}

pub fn replica_count() -> impl TypedValueParser<Value = u8> {
    PossibleValuesParser::new(["3", "5"]).try_map(|count| count.parse::<u8>())
}
