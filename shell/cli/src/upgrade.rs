//! `tallyport upgrade`, which shows how far an upgrade has come, and ends it by raising the cluster version.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Write},
    thread::sleep,
};

use anyhow::{Result, bail};
use tallyport_model::{
    placement::{AdminAnswer, NodeStatus, Status},
    version::{ClusterVersion, Version},
};

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::Host,
    placement::POLLS_PER_STATUS,
    progress::Progress,
};

/// Further nodes are only counted.
const MAX_NAMED: usize = 5;
/// A busy node can miss one status, so `finalize` gives up only after this many in a row are against it.
const MAX_HELD_UP: u32 = 3;

#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Show the cluster version, which releases the nodes run, and what to do next
    Status(Host),
    /// Let the nodes use the new release's formats. After this, no node can go back
    Finalize(Host),
}

pub fn run(command: UpgradeCommand) -> Result<()> {
    match command {
        UpgradeCommand::Status(host) => show(&mut Admin::without_retries(host.client()?)),
        UpgradeCommand::Finalize(host) => finalize(&mut Admin::with_retries(host.client()?)),
    }
}

fn show(admin: &mut Admin) -> Result<()> {
    let status = formed_status(admin)?;
    let mut releases = BTreeMap::<_, Vec<_>>::new();
    for node in members(&status) {
        let release = node.release.as_ref().map(|it| (it.speaks, &it.name));
        releases.entry(release).or_default().push(node.addr.as_str());
    }
    let mut text = format!("cluster version {}\n", describe(&status));
    for (release, nodes) in releases {
        text += &match release {
            Some((speaks, name)) => format!("release {name}, up to version {speaks}"),
            None => "DOWN".into(),
        };
        text += &format!(": {}\n", list(&nodes));
    }
    Ok(io::stdout().write_all(text.as_bytes())?)
}

fn finalize(admin: &mut Admin) -> Result<()> {
    let (mut progress, mut held_up) = (Progress::new(), 0);
    let version = 'raised: loop {
        let status = formed_status(admin)?;
        let Some(upgrade) = Upgrade::of(&status) else { break status.version.active };
        if !upgrade.is_ready() {
            held_up += 1;
            if held_up == MAX_HELD_UP {
                bail!("{upgrade}");
            }
            sleep(POLL_INTERVAL);
            continue;
        }
        held_up = 0;
        for _ in 0..POLLS_PER_STATUS {
            match admin.finalize(upgrade.to)? {
                AdminAnswer::Configured => break 'raised upgrade.to,
                other => progress.show(reason_to_wait(other)?),
            }
            sleep(POLL_INTERVAL);
        }
    };
    drop(progress);
    println!("the cluster is at version {version}, which is the newest that its nodes speak");
    Ok(())
}

fn formed_status(admin: &mut Admin) -> Result<Status> {
    match admin.status()? {
        Status { cluster: None, verdict, .. } => bail!(verdict),
        status => Ok(status),
    }
}

/// The cluster version, and the next step of an upgrade if one is under way.
pub fn describe(status: &Status) -> String {
    match Upgrade::of(status) {
        Some(upgrade) => format!("{}; {upgrade}", status.version.active),
        None => status.version.active.to_string(),
    }
}

/// A version that some node speaks and that is not active, and the nodes that stand in its way.
struct Upgrade<'a> {
    to: Version,
    /// It is required already, so there is no way back.
    has_begun: bool,
    older: Vec<&'a str>,
    down: Vec<&'a str>,
}

impl Upgrade<'_> {
    fn of(status: &Status) -> Option<Upgrade<'_>> {
        let ClusterVersion { required, active } = status.version;
        let speaks = |node: &NodeStatus| node.release.as_ref().map(|it| it.speaks);
        let has_begun = required > active;
        let to = if has_begun { required } else { members(status).filter_map(speaks).max()? };
        let older = members(status).filter(|node| speaks(node).is_some_and(|it| it < to));
        let down = members(status).filter(|node| !node.up);
        (to > active).then(|| Upgrade {
            to,
            has_begun,
            older: older.map(|node| node.addr.as_str()).collect(),
            down: down.map(|node| node.addr.as_str()).collect(),
        })
    }

    fn is_ready(&self) -> bool {
        self.older.is_empty() && self.down.is_empty()
    }
}

impl fmt::Display for Upgrade<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (to, older, down) = (self.to, list(&self.older), list(&self.down));
        match (self.has_begun, &self.older[..], &self.down[..]) {
            (true, _, []) => write!(f, "version {to} is being finalized"),
            (true, ..) => write!(
                f,
                "version {to} is being finalized, and waits for you to start or decommission {down}"
            ),
            (_, [], []) => write!(
                f,
                "every node speaks version {to}, so `tallyport upgrade finalize` can end the upgrade"
            ),
            (_, [], _) => {
                write!(f, "before version {to} can be finalized, start or decommission {down}")
            }
            _ => write!(f, "before version {to} can be finalized, upgrade {older}"),
        }
    }
}

fn members(status: &Status) -> impl Iterator<Item = &NodeStatus> {
    status.nodes.iter().filter(|node| !node.role.is_gone())
}

fn list(nodes: &[&str]) -> String {
    match nodes.split_at_checked(MAX_NAMED) {
        Some((named, more @ [_, ..])) => format!("{} and {} more", named.join(", "), more.len()),
        _ => nodes.join(", "),
    }
}
