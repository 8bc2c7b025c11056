//! One thread's connections. Every request submitted comes back exactly once: with a final reply,
//! or with none when its deadline has passed.
//!
//! A request that is turned away, or loses its connection, is sent again byte for byte, so under the
//! same ID, after a pause and to whichever host is next. A connection carries one batch at a time: a
//! single write, or the reads that gathered while others were in flight. Only a quarter of a host's
//! connections may be busy before a batch has to be full, so reads are pipelined when the cluster is
//! quick, and are not starved of connections when it is slow.
//!
//! With `ASYNC` there is one connection to each host, and all that has gathered is dealt among them.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    time::{Duration, Instant},
};

use mio::{Events, Poll, Token};

use super::{
    Cluster, Command, Kind, Reply,
    link::{ASYNC_MAX, Destination, Link},
};

const TEND_EVERY: Duration = Duration::from_millis(20);
/// How long a request waits for the host that it prefers before it takes any.
const LOYALTY: Duration = Duration::from_millis(20);
const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_DOUBLINGS_MAX: u32 = 6;
const NOT_FINAL: [&[u8]; 3] = [b"UNAVAILABLE", b"OVERLOADED", b"UNKNOWN"];

pub struct Request<T> {
    pub kind: Kind,
    pub command: Command,
    /// When to give up on it, unless a node is working on it just then.
    pub deadline: Instant,
    pub resends: u32,
    pub purpose: T,
}

pub struct Pool<T> {
    poll: Poll,
    events: Events,
    destinations: Vec<Destination>,
    links: Vec<Link<T>>,
    lines: [Line<T>; 2],
    /// With `ASYNC`: how long requests gather, and when they are next sent.
    gather: Option<Duration>,
    send_at: Instant,
    /// Requests that are backing off, by when they are due. Their deadlines bound their number.
    resting: BTreeMap<(Instant, u64), Request<T>>,
    rests: u64,
    unfinished: usize,
    tend_at: Instant,
    waited: Duration,
    scratch: Vec<u8>,
}

/// The requests of one kind that wait for a connection, and the connections that wait for them.
struct Line<T> {
    batch_max: usize,
    /// This many of a host's connections are kept for full batches.
    reserved: usize,
    /// Callers stop submitting while this many wait: enough to refill every connection.
    waiting_max: usize,
    waiting: usize,
    for_any: VecDeque<Request<T>>,
    for_host: Vec<VecDeque<(Instant, Request<T>)>>,
    idle: Vec<VecDeque<usize>>,
    next_host: usize,
}

impl<T> Pool<T> {
    /// One of `threads` pools that together make the cluster's connections of the given kinds.
    pub fn new(cluster: &Cluster, kinds: &[Kind], threads: usize) -> io::Result<Pool<T>> {
        let (hosts, now) = (cluster.hosts(), Instant::now());
        let count = |kind| cluster.connections_per_host(kind, threads) * hosts;
        let kinds = if cluster.gather.is_some() { &[Kind::Write] } else { kinds };
        let links = kinds
            .iter()
            .flat_map(|&kind| (0..count(kind)).map(move |nth| Link::new(nth % hosts, kind, now)));
        let line = |kind, batch_max| Line {
            batch_max,
            reserved: count(kind) / hosts * 3 / 4,
            waiting_max: count(kind) * cluster.gather.map_or(batch_max, |_| ASYNC_MAX / 4),
            waiting: 0,
            for_any: VecDeque::new(),
            for_host: (0..hosts).map(|_| VecDeque::new()).collect(),
            idle: vec![VecDeque::new(); hosts],
            next_host: 0,
        };
        Ok(Pool {
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            destinations: cluster.destinations.clone(),
            links: links.collect(),
            lines: [line(Kind::Write, 1), line(Kind::Read, cluster.pipeline)],
            gather: cluster.gather,
            send_at: now,
            resting: BTreeMap::new(),
            rests: 0,
            unfinished: 0,
            tend_at: now,
            waited: Duration::ZERO,
            scratch: vec![0; 256 << 10],
        })
    }

    pub fn has_room(&self, kind: Kind) -> bool {
        let line = &self.lines[kind as usize];
        line.waiting < line.waiting_max
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished == 0
    }

    /// The time spent waiting for the network since this was last asked.
    pub fn take_waited(&mut self) -> Duration {
        std::mem::take(&mut self.waited)
    }

    pub fn submit(&mut self, request: Request<T>, preferred_host: Option<usize>, now: Instant) {
        let line = &mut self.lines[request.kind as usize];
        self.unfinished += 1;
        line.waiting += 1;
        match preferred_host {
            Some(host) => line.for_host[host].push_back((now + LOYALTY, request)),
            None => line.for_any.push_back(request),
        }
    }

    /// Sends what it can, waits for replies until `wake_at` at most, and hands back what has ended.
    pub fn turn(
        &mut self,
        wake_at: Option<Instant>,
        mut ended: impl FnMut(Request<T>, Option<Reply>, Instant),
    ) -> io::Result<()> {
        let mut count = 0;
        let mut ended = |request, reply: Option<Reply>, now| {
            count += 1;
            ended(request, reply, now);
        };
        let now = Instant::now();
        self.wake_rested(now, &mut ended);
        if now >= self.tend_at {
            self.tend(now, &mut ended);
        }
        match self.gather {
            Some(gather) => self.dispatch_async(gather, now),
            None => [Kind::Write, Kind::Read].into_iter().for_each(|kind| self.dispatch(kind, now)),
        }

        let rested_at = self.resting.first_key_value().map(|(&(due, _), _)| due);
        let waiting = self.lines.iter().any(|line| line.waiting > 0);
        let send_at = self.gather.filter(|_| waiting).map(|_| self.send_at);
        let wake_at =
            [wake_at, rested_at, send_at].into_iter().flatten().fold(self.tend_at, Instant::min);
        let before = Instant::now();
        match self.poll.poll(&mut self.events, Some(wake_at - before)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.waited += before.elapsed(),
        }
        self.receive(&mut ended);
        self.unfinished -= count;
        Ok(())
    }

    fn wake_rested(
        &mut self,
        now: Instant,
        ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant),
    ) {
        while let Some(entry) = self.resting.first_entry().filter(|entry| entry.key().0 <= now) {
            let request = entry.remove();
            if request.deadline <= now {
                ended(request, None, now);
            } else {
                let line = &mut self.lines[request.kind as usize];
                line.waiting += 1;
                line.for_any.push_back(request);
            }
        }
    }

    fn tend(&mut self, now: Instant, ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant)) {
        self.tend_at = now + TEND_EVERY;
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            let registration = (self.poll.registry(), Token(index));
            if link.tend(&self.destinations[link.host], registration, now).is_err() {
                self.close(index, now);
            }
        }
        for line in &mut self.lines {
            for queue in &mut line.for_host {
                while let Some((_, request)) = queue.pop_front_if(|(until, _)| *until <= now) {
                    line.for_any.push_back(request);
                }
            }
            while let Some(request) = line.for_any.pop_front_if(|request| request.deadline <= now) {
                line.waiting -= 1;
                ended(request, None, now);
            }
        }
    }

    fn dispatch(&mut self, kind: Kind, now: Instant) {
        let line = &mut self.lines[kind as usize];
        let mut broken = Vec::new();
        let mut passed_over = 0;
        // One batch for each host in turn, until none of them has both work and an idle connection.
        while line.waiting > 0 && passed_over < line.idle.len() {
            let host = line.next_host;
            line.next_host = (host + 1) % line.idle.len();
            let loyal = line.for_host[host].len().min(line.batch_max);
            let others = line.for_any.len().min(line.batch_max - loyal);
            let least = if line.idle[host].len() > line.reserved { 1 } else { line.batch_max };
            // The last one used, so that TCP's acknowledgement of its reply rides on the request.
            let Some(index) = line.idle[host].pop_back_if(|_| loyal + others >= least) else {
                passed_over += 1;
                continue;
            };
            passed_over = 0;
            line.waiting -= loyal + others;
            let loyal = line.for_host[host].drain(..loyal).map(|(_, request)| request);
            if self.links[index].send(loyal.chain(line.for_any.drain(..others)), now).is_err() {
                broken.push(index);
            }
        }
        broken.into_iter().for_each(|index| self.close(index, now));
    }

    fn dispatch_async(&mut self, gather: Duration, now: Instant) {
        if now < self.send_at || self.lines.iter().all(|line| line.waiting == 0) {
            return;
        }
        self.send_at = now + gather;
        let hosts = self.links.len();
        let mut open = self.links.iter().filter(|link| link.room() > 0).count();
        let first = rand::random_range(0..hosts);
        for host in (first..hosts).chain(0..first) {
            let mut room = self.links[host].room();
            if room == 0 {
                continue;
            }
            let batch = self.lines.iter_mut().flat_map(|line| {
                let loyal = line.for_host[host].len().min(room);
                let others = line.for_any.len().div_ceil(open).min(room - loyal);
                room -= loyal + others;
                line.waiting -= loyal + others;
                let loyal = line.for_host[host].drain(..loyal).map(|(_, request)| request);
                loyal.chain(line.for_any.drain(..others))
            });
            if self.links[host].send_async(batch, now).is_err() {
                self.close(host, now);
            }
            open -= 1;
        }
    }

    fn receive(&mut self, ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant)) {
        let (mut broken, mut turned_away) = (Vec::new(), Vec::new());
        for event in &self.events {
            let Token(index) = event.token();
            let (link, now) = (&mut self.links[index], Instant::now());
            let was_idle = link.is_idle();
            let mut health = link.flush();
            if health.is_ok() && event.is_readable() {
                health =
                    link.receive(&mut self.scratch, now, |request, reply| match reply.error() {
                        Some(line) if NOT_FINAL.iter().any(|code| line.starts_with(code)) => {
                            turned_away.push(request);
                        }
                        _ => ended(request, Some(reply), now),
                    });
            }
            if health.is_err() || event.is_read_closed() || event.is_error() {
                broken.push(index);
            } else if link.is_idle() && !was_idle && self.gather.is_none() {
                self.lines[link.kind as usize].idle[link.host].push_back(index);
            }
        }
        let now = Instant::now();
        broken.into_iter().for_each(|index| self.close(index, now));
        turned_away.into_iter().for_each(|request| self.rest(request, now));
    }

    fn close(&mut self, index: usize, now: Instant) {
        let link = &mut self.links[index];
        self.lines[link.kind as usize].idle[link.host].retain(|&idle| idle != index);
        link.close(now).into_iter().for_each(|request| self.rest(request, now));
    }

    fn rest(&mut self, mut request: Request<T>, now: Instant) {
        let backoff = BACKOFF_MIN * (1 << request.resends.min(BACKOFF_DOUBLINGS_MAX));
        let due = request.deadline.min(now + backoff.mul_f32(rand::random_range(0.5..1.0)));
        request.resends += 1;
        self.rests += 1;
        self.resting.insert((due, self.rests), request);
    }
}
