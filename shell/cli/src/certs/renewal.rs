//! Takes up renewed certificates while a node or a command runs, and warns before a node's expire.

use std::{
    io,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use jiff::Timestamp;
use tallyport_client::{CredentialOptions, Credentials, Members};
use tallyport_tls::{NodeTls, host_of};

use super::{parse_tls, read_tls};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const REMINDER_INTERVAL: Duration = Duration::from_secs(3600);
/// A little less than the 30 days at which many tools renew a certificate by themselves.
const WARNING_SECONDS: i64 = 28 * 24 * 3600;

/// Says when a certificate expires, if that Unix time is near or past.
pub fn expiry_warning(expires: i64) -> Option<String> {
    let time = Timestamp::from_second(expires).ok()?;
    match expires - Timestamp::now().as_second() {
        ..0 => Some(format!("EXPIRED at {time}")),
        0..WARNING_SECONDS => Some(format!("EXPIRES at {time}")),
        _ => None,
    }
}

/// Keeps `tls` up to date with the node's folder. Clients reach the node at `address`.
pub fn watch(folder: PathBuf, tls: NodeTls, address: String) -> io::Result<()> {
    let mut watcher = Watcher { folder, tls, address, in_use: None, warned: None };
    let run = move || {
        loop {
            watcher.poll();
            thread::sleep(POLL_INTERVAL);
        }
    };
    thread::Builder::new().name("certificates".into()).spawn(run).map(drop)
}

/// Keeps the clients of `members` up to date with the files from which `first` was loaded.
///
/// Files that are still being copied fail a connection, which is tried again as after any outage.
pub fn watch_for_command(
    options: CredentialOptions,
    first: Credentials,
    members: Members,
) -> io::Result<()> {
    if !options.can_reload() {
        return Ok(());
    }
    let run = move || {
        loop {
            thread::sleep(POLL_INTERVAL);
            if let Ok(credentials) = options.load_certificates(first.login.clone()) {
                members.renew(credentials);
            }
        }
    };
    thread::Builder::new().name("certificates".into()).spawn(run).map(drop)
}

struct Watcher {
    folder: PathBuf,
    tls: NodeTls,
    address: String,
    /// The files that were last loaded.
    in_use: Option<[String; 3]>,
    /// The latest warnings, and when they were logged.
    warned: Option<(Vec<String>, Instant)>,
}

impl Watcher {
    fn poll(&mut self) {
        let failure = self.reload().err().map(|error| {
            format!("cannot use the files in --certs, so the earlier ones stay in use: {error:#}")
        });
        let expiry = expiry_warning(self.tls.expires())
            .map(|when| format!("this node's certificate {when}; renew it with `tallyport certs`"));
        let warnings: Vec<_> = failure.into_iter().chain(expiry).collect();
        // The complaint about an expired file gives the present time, which does not make it news.
        let gist: Vec<_> = warnings.iter().map(|it| it.replace(char::is_numeric, "")).collect();
        if self.warned.as_ref().is_none_or(|it| it.0 != gist || it.1.elapsed() > REMINDER_INTERVAL)
        {
            warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
            self.warned = Some((gist, Instant::now()));
        }
    }

    /// Files that are still being copied do not fit together, and are tried again at the next poll.
    fn reload(&mut self) -> Result<()> {
        let files = read_tls(&self.folder)?;
        if self.in_use.as_ref() == Some(&files) {
            return Ok(());
        }
        self.tls.replace_with(&parse_tls(files.clone())?);
        if self.in_use.replace(files).is_some() {
            tracing::info!("reloaded the certificates");
        }
        // Peers do not check the host, so only clients would notice a certificate for an old address.
        if !self.tls.is_valid_for(&self.address) {
            let host = host_of(&self.address);
            tracing::warn!(
                "this node's certificate does not name {host}, so clients that dial that host will \
                 refuse it; make another with `tallyport certs --node {host}`"
            );
        }
        Ok(())
    }
}
