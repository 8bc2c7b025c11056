//! Opening a node's ports. None reaches beyond the machine unprotected, unless the operator says so.

use std::{io::ErrorKind, net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use socket2::{Domain, TcpKeepalive, Type};

use crate::{config::Config, peers, system::retry_while_held};

const BACKLOG: i32 = 16_384;
/// As on Redis, a client whose machine has vanished is dropped after ten minutes.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(300))
    .with_interval(Duration::from_secs(100))
    .with_retries(3);

/// Refuses addresses that would expose the node, or that nobody could dial.
pub fn check(config: &Config) -> Result<()> {
    check_exposure(config)?;
    check_advertised("--advertise", &config.advertise)?;
    check_advertised("--peer-advertise", &config.peer_advertise)?;
    config
        .cluster_advertise
        .iter()
        .try_for_each(|it| check_advertised("--cluster-advertise", it))?;
    check_not_taken(config)
}

/// A cloned machine has its original's name and, often, its `--peer-advertise`. This node's port is
/// not open yet, so any node that answers there is another. Binding shows the same for its own port.
fn check_not_taken(config: &Config) -> Result<()> {
    let address = &config.peer_advertise;
    if *address == config.peer_listen {
        return Ok(());
    }
    let check = || match peers::node_at(address, config.tls()) {
        Some(node) => bail!(
            "{node:?} is already running at {address}; give --peer-advertise this node's own address"
        ),
        None => Ok(()),
    };
    retry_while_held(check, |_| true)
}

/// `option` is the flag that named the address.
pub fn listen(option: &str, address: &str) -> Result<std::net::TcpListener> {
    open(option, address, true)
}

/// Takes a port that refuses connections until [`start_listening`] is called.
pub fn bind(option: &str, address: &str) -> Result<std::net::TcpListener> {
    open(option, address, false)
}

pub fn start_listening(port: &impl std::os::fd::AsFd) -> std::io::Result<()> {
    socket2::SockRef::from(port).listen(BACKLOG)
}

fn open(option: &str, address: &str, listens: bool) -> Result<std::net::TcpListener> {
    let context = || format!("choose another {option}: cannot listen on {address}");
    let found = peers::resolve(address).with_context(context)?;
    let bind = || take(found, listens);
    retry_while_held(bind, |error: &std::io::Error| error.kind() == ErrorKind::AddrInUse)
        .with_context(context)
}

/// Listens again on a port that was closed. It never waits.
pub fn reopen(address: SocketAddr) -> std::io::Result<mio::net::TcpListener> {
    let listener = take(address, true)?;
    listener.set_nonblocking(true)?;
    Ok(mio::net::TcpListener::from_std(listener))
}

fn take(address: SocketAddr, listens: bool) -> std::io::Result<std::net::TcpListener> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.bind(&address.into())?;
    if listens {
        socket.listen(BACKLOG)?;
    }
    Ok(socket.into())
}

fn check_exposure(config: &Config) -> Result<()> {
    let ports = [("--listen", &config.listen), ("--peer-listen", &config.peer_listen)];
    let optional = [("--cluster-listen", &config.cluster_listen), ("--http", &config.http)];
    let optional = optional.into_iter().filter_map(|(option, it)| Some((option, it.as_ref()?)));
    let ports = ports.into_iter().chain(optional);
    for (option, address) in ports.filter(|_| !config.insecure && config.security.is_none()) {
        let found = peers::resolve(address).with_context(|| format!("check {option} {address}"))?;
        ensure!(
            found.ip().is_loopback(),
            "{option} {address} reaches beyond this machine, unencrypted and open to anyone; \
             add --certs (see `tallyport certs`), or --insecure if the network is trusted"
        );
    }
    Ok(())
}

fn check_advertised(option: &str, address: &str) -> Result<()> {
    let is_wildcard = address.parse().is_ok_and(|found: SocketAddr| found.ip().is_unspecified());
    ensure!(!is_wildcard, "nobody can dial {address}; give {option} this machine's own address");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_is_dropped_after_ten_silent_minutes_whatever_the_kernels_defaults() {
        let listener = take(([127, 0, 0, 1], 0).into(), true).unwrap();
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = socket2::Socket::from(listener.accept().unwrap().0);
        let probes =
            accepted.tcp_keepalive_interval().unwrap() * accepted.tcp_keepalive_retries().unwrap();
        assert!(accepted.keepalive().unwrap());
        assert_eq!(accepted.tcp_keepalive_time().unwrap() + probes, Duration::from_secs(600));
    }
}
