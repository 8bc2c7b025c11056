//! The wires between nodes. Each node advertises a proxy, so cutting them needs no privileges.
//!
//! A cut is silent, as a real one is: bytes wait, and arrive late if their connection outlives it.

use std::{
    collections::HashSet,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

/// What ails all the links of one node.
#[derive(Clone, Copy)]
pub enum Impairment {
    /// What it sends is held for between once and twice this long.
    Delay(Duration),
    /// This share of the packets to and from it is lost. A proxy cannot lose a packet, so it does
    /// what TCP then does: it stalls the connection, one time in four for a whole timeout.
    Loss(f64),
    /// Its connections together carry this many bytes a second in each direction.
    Narrow(u32),
}

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Network {
    /// Each node's advertised address, in order.
    proxies: RwLock<Vec<String>>,
    /// Nothing passes from the first node of a pair to the second.
    cuts: RwLock<HashSet<(usize, usize)>>,
    /// New connections from the first node of a pair to the second are closed at once.
    refusals: RwLock<HashSet<(usize, usize)>>,
    delay: RwLock<Duration>,
    impaired: RwLock<Option<(usize, Impairment)>>,
    /// Until when a narrow link is in use, inbound and outbound.
    narrow_until: Mutex<[Option<Instant>; 2]>,
    closed: AtomicBool,
}

impl Network {
    /// Passes connections to `proxy` on to the next node, which listens at `target`.
    pub fn attach(self: &Arc<Self>, proxy: &str, target: String) -> io::Result<()> {
        let (listener, network) = (TcpListener::bind(proxy)?, self.clone());
        let node = self.proxies.read().unwrap().len();
        self.proxies.write().unwrap().push(proxy.into());
        thread::spawn(move || {
            for caller in
                listener.incoming().flatten().take_while(|_| !network.closed.load(Relaxed))
            {
                let (network, target) = (network.clone(), target.clone());
                thread::spawn(move || network.connect(&caller, node, &target));
            }
        });
        Ok(())
    }

    /// Stops what these nodes send to those, and not the reverse.
    pub fn cut(&self, from: &[usize], to: &[usize]) {
        let pairs = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        self.cuts.write().unwrap().extend(pairs);
    }

    pub fn separate(&self, these: &[usize], those: &[usize]) {
        self.cut(these, those);
        self.cut(those, these);
    }

    /// Refuses the connections that `from` opens to `to`, and not those that `to` opens.
    pub fn refuse(&self, from: usize, to: usize) {
        self.refusals.write().unwrap().insert((from, to));
    }

    /// Holds everything for between once and twice this long.
    pub fn slow(&self, delay: Duration) {
        *self.delay.write().unwrap() = delay;
    }

    pub fn impair(&self, node: usize, impairment: Impairment) {
        *self.impaired.write().unwrap() = Some((node, impairment));
    }

    /// How long the impairment holds up these bytes on their way from one node to another.
    fn hindrance(&self, (from, to): (usize, usize), bytes: usize) -> Duration {
        let impaired = self.impaired.read().unwrap().filter(|&(it, _)| it == from || it == to);
        match impaired {
            Some((node, Impairment::Delay(delay))) if node == from => delay,
            Some((_, Impairment::Loss(share))) if fastrand::f64() < share / 4.0 => {
                RETRANSMISSION_TIMEOUT
            }
            Some((node, Impairment::Narrow(rate))) => {
                let until = &mut self.narrow_until.lock().unwrap()[usize::from(node == from)];
                let now = Instant::now();
                let begins = until.map_or(now, |until| until.max(now));
                *until.insert(begins + Duration::from_secs(bytes as u64) / rate) - now
            }
            _ => Duration::ZERO,
        }
    }

    pub fn heal(&self) {
        *self.impaired.write().unwrap() = None;
        self.cuts.write().unwrap().clear();
        self.refusals.write().unwrap().clear();
        self.slow(Duration::ZERO);
    }

    pub fn close(&self) {
        self.heal();
        self.closed.store(true, Relaxed);
        // Each listener looks at the flag when someone calls.
        self.proxies.read().unwrap().iter().for_each(|proxy| _ = TcpStream::connect(proxy));
    }

    fn connect(&self, caller: &TcpStream, to: usize, target: &str) -> io::Result<()> {
        let from = self.identify(caller)?;
        if self.refusals.read().unwrap().contains(&(from, to)) {
            return Ok(());
        }
        let callee = TcpStream::connect(target)?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.pump(caller, &callee, (from, to)));
            self.pump(&callee, caller, (to, from));
        });
        Ok(())
    }

    /// A node opens each connection with a greeting that holds its advertised address.
    fn identify(&self, caller: &TcpStream) -> io::Result<usize> {
        let mut greeting = [0; 128];
        let length = caller.peek(&mut greeting)?;
        let greeting = String::from_utf8_lossy(&greeting[..length]);
        let named = self.proxies.read().unwrap().iter().position(|proxy| greeting.contains(proxy));
        named.ok_or(io::ErrorKind::InvalidData.into())
    }

    fn pump(&self, mut source: &TcpStream, mut sink: &TcpStream, way: (usize, usize)) {
        let mut buffer = vec![0; 1 << 20];
        loop {
            let length = source.read(&mut buffer).unwrap_or(0);
            let delay = *self.delay.read().unwrap();
            sleep(delay + self.hindrance(way, length));
            while self.cuts.read().unwrap().contains(&way) {
                sleep(Duration::from_millis(10));
            }
            if length == 0 || sink.write_all(&buffer[..length]).is_err() {
                _ = sink.shutdown(Shutdown::Both);
                return;
            }
        }
    }
}
