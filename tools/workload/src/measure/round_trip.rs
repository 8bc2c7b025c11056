//! Times the bare network during a run, since the budget across machines depends on it.
//!
//! A probe is a TCP handshake with a node's client port. The node's kernel answers it, so a probe
//! never waits for a worker, and a slow node cannot widen its own budget. Probes start on a fixed
//! schedule whether or not earlier ones have ended, as requests do.

use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, net::TcpStream};
use slab::Slab;

use super::second::Latencies;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A probe that takes longer is left out, so that a machine which is down cannot widen the budget.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Probes random hosts from `start` until `end`.
pub fn time_round_trips(
    hosts: &[SocketAddr],
    start: Instant,
    end: Instant,
) -> io::Result<Latencies> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(64));
    let mut probes = Slab::<(TcpStream, Instant)>::new();
    let (mut round_trips, mut next_probe) = (Latencies::default(), start);
    while next_probe < end {
        match poll.poll(&mut events, Some(next_probe - Instant::now())) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let now = Instant::now();
        probes.retain(|_, (_, began)| now - *began < PROBE_TIMEOUT);
        for event in &events {
            if let Some((_, began)) = probes.try_remove(event.token().0)
                && !event.is_error()
            {
                round_trips.record(now - began);
            }
        }
        if now >= next_probe {
            next_probe += PROBE_INTERVAL;
            let (host, began) = (hosts[rand::random_range(0..hosts.len())], Instant::now());
            if let Ok(mut stream) = TcpStream::connect(host) {
                let token = Token(probes.vacant_key());
                poll.registry().register(&mut stream, token, Interest::WRITABLE)?;
                probes.insert((stream, began));
            }
        }
    }
    Ok(round_trips)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    fn probes_answered_by(host: SocketAddr) -> u64 {
        let now = Instant::now();
        time_round_trips(&[host], now, now + PROBE_INTERVAL * 10).unwrap().count()
    }

    #[test]
    fn a_node_that_serves_nobody_is_timed_and_one_that_is_down_is_not() {
        let never_accepts = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(probes_answered_by(never_accepts.local_addr().unwrap()) > 0);
        assert_eq!(probes_answered_by("127.0.0.1:1".parse().unwrap()), 0);
    }
}
