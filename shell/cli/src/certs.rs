//! `tallyport certs`: everything that a secure cluster needs, and how a node loads its files.
//!
//! ```text
//! ca.crt  ca.key  admin.password  admin.hash
//! nodes/HOST/     ca.crt  node.crt  node.key  admin.hash      what `node --certs` is given
//! clients/        NAME.crt  NAME.key
//! ```

pub mod renewal;

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tallyport_client::Credentials;
use tallyport_server::{FIRST_ADMIN, Security};
use tallyport_tls::{Authority, NodeTls, Pem};

use crate::values;

pub const AUTHORITY: &str = "ca.crt";
pub const ADMIN_PASSWORD: &str = "admin.password";
const AUTHORITY_KEY: &str = "ca.key";
const ADMIN_HASH: &str = "admin.hash";
/// The last is where `dev` serves its consoles.
const LOOPBACK: &str = "localhost,127.0.0.1,::1,127.0.0.3";
const DEFAULT_VALIDITY: &str = "730days";

const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

#[derive(clap::Args)]
#[command(after_help = "Run it again to add or renew certificates: the authority and the first \
    admin's password are kept. That password is for a new cluster: one that has formed keeps its own.")]
pub struct Args {
    /// Where to put them. Keep it private, and give each node only its own folder
    #[arg(long, default_value = "certs", value_parser = values::directory())]
    dir: PathBuf,
    /// The names and IP addresses by which clients reach one node. Repeat it for each node
    /// [default: this machine's loopback]
    #[arg(long = "node", value_name = "HOST,...", value_parser = file_name)]
    nodes: Vec<String>,
    /// Make a certificate for a client, for nodes run with --require-client-certs
    #[arg(long = "client", value_name = "NAME", value_parser = file_name)]
    clients: Vec<String>,
    /// How long the nodes' and clients' certificates last
    #[arg(long, default_value = DEFAULT_VALIDITY, value_parser = values::long_duration)]
    valid_for: Duration,
}

pub fn run(Args { dir, mut nodes, clients, valid_for }: Args) -> Result<()> {
    if nodes.is_empty() && clients.is_empty() {
        nodes.push(LOOPBACK.into());
    }
    let authority = open_authority(&dir)?;
    for hosts in nodes {
        let own = issue_node_certificate(&dir, &authority, &hosts, valid_for)?;
        println!("node {hosts}: start it with --certs {}", own.display());
    }
    for name in clients {
        let (folder, pem) =
            (dir.join("clients"), authority.issue_client_certificate(&name, valid_for)?);
        write_pair(&folder, &name, &pem)?;
        let stem = folder.join(&name);
        println!("client {name}: --tls-cert {0}.crt --tls-key {0}.key", stem.display());
    }
    println!("user {FIRST_ADMIN}: {}", admin_options(&dir));
    Ok(())
}

/// Makes what a cluster on this machine needs. Returns the nodes' folder, and the admin's credentials.
pub fn for_loopback(dir: &Path) -> Result<(PathBuf, Credentials)> {
    let own = issue_node_certificate(
        dir,
        &open_authority(dir)?,
        LOOPBACK,
        values::duration(DEFAULT_VALIDITY)?,
    )?;
    let login = (FIRST_ADMIN.to_owned(), read(dir, ADMIN_PASSWORD)?.trim_end().to_owned());
    let authority = Some(read(dir, AUTHORITY)?);
    Ok((own, Credentials { authority, identity: None, login: Some(login) }))
}

fn admin_options(dir: &Path) -> String {
    let [authority, password] = [AUTHORITY, ADMIN_PASSWORD].map(|name| dir.join(name));
    format!("--tls-ca {} --password-file {}", authority.display(), password.display())
}

/// Reads a node's own folder.
pub fn load(own: &Path, require_client_certificates: bool) -> Result<Security> {
    let load = || -> Result<Security> {
        Ok(Security {
            tls: parse_tls(read_tls(own)?)?,
            admin_hash: read(own, ADMIN_HASH)?.trim_end().to_owned(),
            require_client_certificates,
        })
    };
    load().context("give --certs a folder that `tallyport certs` made under nodes/, or renew it")
}

/// The texts of the authority, the certificate and the key in a node's folder.
fn read_tls(own: &Path) -> Result<[String; 3]> {
    Ok([read(own, AUTHORITY)?, read(own, "node.crt")?, read(own, "node.key")?])
}

fn parse_tls([authority, certificate, key]: [String; 3]) -> Result<NodeTls> {
    NodeTls::new(&authority, &Pem { certificate, key })
}

/// Makes the authority and the first admin's password, unless they exist.
fn open_authority(dir: &Path) -> Result<Authority> {
    if !dir.join(AUTHORITY).exists() {
        ensure!(!dir.join(AUTHORITY_KEY).exists(), "put {AUTHORITY} back beside {AUTHORITY_KEY}");
        write_pair(dir, "ca", &Authority::generate()?)?;
    }
    if !dir.join(ADMIN_HASH).exists() {
        ensure!(
            !dir.join(ADMIN_PASSWORD).exists(),
            "put {ADMIN_HASH} back beside {ADMIN_PASSWORD}: each node's folder has a copy"
        );
        let (password, hash) = tallyport_server::new_password();
        write(dir, ADMIN_PASSWORD, &format!("{password}\n"), PRIVATE)?;
        write(dir, ADMIN_HASH, &format!("{hash}\n"), PRIVATE)?;
    }
    Authority::with_key(&read(dir, AUTHORITY_KEY)?)
}

fn issue_node_certificate(
    dir: &Path,
    authority: &Authority,
    hosts: &str,
    validity: Duration,
) -> Result<PathBuf> {
    let hosts: Vec<String> = hosts.split(',').map(Into::into).collect();
    let (pem, trusted) =
        (authority.issue_node_certificate(&hosts, validity)?, read(dir, AUTHORITY)?);
    NodeTls::new(&trusted, &pem).context("choose another --dir: its authority cannot be used")?;
    let own = dir.join("nodes").join(&hosts[0]);
    write_pair(&own, "node", &pem)?;
    write(&own, AUTHORITY, &trusted, PUBLIC)?;
    write(&own, ADMIN_HASH, &read(dir, ADMIN_HASH)?, PRIVATE)?;
    Ok(own)
}

fn file_name(text: &str) -> Result<String, &'static str> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.:*".contains(letter);
    let is_name =
        |name: &str| !name.is_empty() && !name.starts_with('.') && name.chars().all(is_plain);
    let has_port = |name: &str| name.matches(':').count() == 1;
    if text.split(',').all(|name| is_name(name) && !has_port(name)) {
        return Ok(text.to_owned());
    }
    Err("write a name or an IP address, without a port")
}

fn read(dir: &Path, name: &str) -> Result<String> {
    let path = dir.join(name);
    let text =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn write_pair(dir: &Path, stem: &str, pem: &Pem) -> Result<()> {
    write(dir, &format!("{stem}.key"), &pem.key, PRIVATE)?;
    write(dir, &format!("{stem}.crt"), &pem.certificate, PUBLIC)
}

fn write(dir: &Path, name: &str, text: &str, mode: u32) -> Result<()> {
    let path = dir.join(name);
    let write = || {
        fs::create_dir_all(dir)?;
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&path)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
    };
    write().with_context(|| format!("choose another --dir: cannot write {}", path.display()))
}
