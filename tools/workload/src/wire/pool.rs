//! One thread's connections. Every request submitted comes back exactly once: with a final reply,
//! or with none when its deadline has passed or it has been refused too often.
//!
//! A request that is turned away, or loses its connection, is sent again byte for byte, so under the
//! same ID, after a pause and to whichever host is next. A connection carries one batch at a time: a
//! single write, or the reads that gathered while others were in flight. Only a quarter of a host's
//! connections may be busy before a batch has to be full, so reads are pipelined when the cluster is
//! quick, and are not starved of connections when it is slow.
//!
//! With `--async` or `--multiplex` there are few connections to each host, and all that has gathered
//! is dealt among them.
//!
//! With `--routed`, a request goes to the leader of its slot, unless that host has had no connection
//! for it for a moment. With `--homes` too, it goes to the leader of one of a few fixed slots.
//!
//! With `--resend-after`, silence is treated as stock clients treat it. A plain connection is closed
//! and dialled again, and its requests are resent. An `ASYNC` request is sent again on another
//! connection while the first copy stays in flight, and the first final reply to any copy ends it.
//! A shared connection that has answered nothing for that long gets no new requests, if another can.
//! No copy is made while no socket will take it.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Events, Poll, Token};
use slab::Slab;

use super::{
    Cluster, Command, Exchange, Kind, Leaders, Reply,
    link::{ASYNC_MAX, Destination, Link, SILENCE_MAX, Sent},
    retry_budget::RetryBudget,
};

const TEND_EVERY: Duration = Duration::from_millis(20);
/// How long a request waits for the host that it prefers before it takes any.
const LOYALTY: Duration = Duration::from_millis(20);
const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_DOUBLINGS_MAX: u32 = 6;

pub struct Request<T> {
    pub kind: Kind,
    pub command: Command,
    /// When to give up on it, unless a node is working on it just then.
    pub deadline: Instant,
    /// How many more `OVERLOADED` replies make its client give up.
    pub refusals_left: u32,
    /// Whether it is resent whatever the retry budget holds.
    pub is_persistent: bool,
    pub resends: u32,
    /// Whether some copy of it may have taken effect, or may yet.
    pub in_doubt: bool,
    pub purpose: T,
}

impl<T> Request<T> {
    pub fn new(kind: Kind, command: Command, deadline: Instant, purpose: T) -> Request<T> {
        let refusals_left = u32::MAX;
        Request {
            kind,
            command,
            deadline,
            refusals_left,
            is_persistent: true,
            resends: 0,
            in_doubt: false,
            purpose,
        }
    }
}

/// How one copy of a request can end without a final reply.
#[derive(Clone, Copy, PartialEq)]
enum Setback {
    Overloaded,
    Unavailable,
    /// The reply was `UNKNOWN`, or the connection was lost.
    Unknown,
}

impl Setback {
    fn of(reply: Reply) -> Option<Setback> {
        match reply.error()?.split(|&byte| byte == b' ').next()? {
            b"OVERLOADED" => Some(Setback::Overloaded),
            b"UNAVAILABLE" => Some(Setback::Unavailable),
            b"UNKNOWN" => Some(Setback::Unknown),
            _ => None,
        }
    }
}

/// The requests of which at least one copy awaits a reply.
struct InFlight<T> {
    table: Slab<Flight<T>>,
    serials: u64,
}

struct Flight<T> {
    request: Request<T>,
    serial: u64,
    copies: u32,
}

impl<T> InFlight<T> {
    fn send(&mut self, request: Request<T>, link: &mut Link, overlap: bool, at: Instant) -> Sent {
        self.serials += 1;
        let sent = Sent { place: self.table.vacant_key(), serial: self.serials, at };
        link.push(&request.command, sent, overlap);
        self.table.insert(Flight { request, serial: sent.serial, copies: 1 });
        sent
    }

    /// Finds nothing if the request has ended since this copy was sent.
    fn get(&mut self, sent: Sent) -> Option<&mut Flight<T>> {
        self.table.get_mut(sent.place).filter(|flight| flight.serial == sent.serial)
    }

    fn remove(&mut self, sent: Sent) -> Option<Request<T>> {
        self.get(sent)?;
        let Flight { mut request, copies, .. } = self.table.remove(sent.place);
        request.in_doubt |= copies > 0;
        Some(request)
    }
}

pub struct Pool<T> {
    poll: Poll,
    events: Events,
    destinations: Vec<Destination>,
    leaders: Option<Arc<Leaders>>,
    /// With `--shared-connections`. It then has links only to the hosts that it owns.
    exchange: Option<Exchange<T>>,
    links: Vec<Link>,
    in_flight: InFlight<T>,
    lines: [Line<T>; 2],
    /// With `ASYNC`: how long requests gather, and when they are next sent.
    gather: Option<Duration>,
    send_at: Instant,
    is_async: bool,
    separates_reads: bool,
    resend_after: Option<Duration>,
    retry_budget: Option<RetryBudget>,
    /// With `ASYNC` and `resend_after`: the newest copy of each request and its link, oldest first.
    resend_timers: VecDeque<(Sent, usize)>,
    /// How long each `OVERLOADED` took to come, from when its copy was sent.
    refusal_latencies: Vec<Duration>,
    /// The text of the last error that made a request go again.
    last_error: Vec<u8>,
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
        let separates_reads = cluster.separates_reads && kinds.len() > 1;
        let kinds =
            if cluster.gather.is_some() && !separates_reads { &[Kind::Write] } else { kinds };
        let links = kinds
            .iter()
            .flat_map(|&kind| (0..count(kind)).map(move |nth| Link::new(nth % hosts, kind, now)));
        let line = |kind, batch_max| Line {
            batch_max,
            reserved: count(kind) / hosts * 3 / 4,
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
            leaders: cluster.leaders.clone(),
            exchange: None,
            links: links.collect(),
            in_flight: InFlight { table: Slab::new(), serials: 0 },
            lines: [line(Kind::Write, 1), line(Kind::Read, cluster.pipeline)],
            gather: cluster.gather,
            send_at: now,
            is_async: cluster.is_async,
            separates_reads,
            resend_after: cluster.resend_after,
            retry_budget: cluster.retry_percent.map(RetryBudget::new),
            resend_timers: VecDeque::new(),
            refusal_latencies: Vec::new(),
            last_error: Vec::new(),
            resting: BTreeMap::new(),
            rests: 0,
            unfinished: 0,
            tend_at: now,
            waited: Duration::ZERO,
            scratch: vec![0; 256 << 10],
        })
    }

    /// Makes a new pool pass the requests for other threads' hosts to those threads' pools.
    pub fn share_connections(&mut self, exchange: Exchange<T>) {
        self.links.retain(|link| exchange.owns(link.host));
        self.exchange = Some(exchange);
    }

    /// Whether a thread that will submit nothing more of its own may stop.
    pub fn is_finished(&mut self) -> bool {
        self.is_empty() && self.exchange.as_mut().is_none_or(Exchange::finish)
    }

    /// Whether too few requests wait to fill the connections that could take them.
    pub fn has_room(&self, kind: Kind) -> bool {
        if self.gather.is_some() {
            let waiting: usize = self.lines.iter().map(|line| line.waiting).sum();
            return waiting < self.links.len() * ASYNC_MAX / 2;
        }
        let line = &self.lines[kind as usize];
        let batches: usize = line.idle.iter().map(|idle| idle.len() + 1).sum();
        line.waiting < batches * line.batch_max
    }

    pub fn take_refusal_latencies(&mut self) -> impl Iterator<Item = Duration> {
        self.refusal_latencies.drain(..)
    }

    /// Says why a request may have come back without a reply.
    pub fn last_error(&self) -> Option<String> {
        (!self.last_error.is_empty()).then(|| String::from_utf8_lossy(&self.last_error).into())
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished == 0
    }

    /// How many requests were submitted and have not come back.
    pub fn len(&self) -> usize {
        self.unfinished
    }

    /// The time spent waiting for the network since this was last asked.
    pub fn take_waited(&mut self) -> Duration {
        std::mem::take(&mut self.waited)
    }

    pub fn submit(&mut self, request: Request<T>, now: Instant) {
        let host = (self.leaders.as_ref())
            .and_then(|it| it.host(request.command.slot()?, request.resends));
        if let Some((exchange, host)) = self.exchange.as_mut().zip(host)
            && !exchange.owns(host)
        {
            return exchange.pass(request, host);
        }
        let line = &mut self.lines[request.kind as usize];
        self.unfinished += 1;
        line.waiting += 1;
        match host {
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
        self.exchange_requests(now);
        if now >= self.tend_at {
            self.tend(now, &mut ended);
            self.resend_unanswered(now, &mut ended);
        }
        match self.gather {
            Some(gather) => self.dispatch_async(gather, now),
            None => [Kind::Write, Kind::Read].into_iter().for_each(|kind| self.dispatch(kind, now)),
        }

        let rested_at = self.resting.first_key_value().map(|(&(due, _), _)| due);
        let waiting = self.exchange.is_some() || self.lines.iter().any(|line| line.waiting > 0);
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

    /// Other threads' requests are taken only when it is time to send, so nobody need wake this one.
    fn exchange_requests(&mut self, now: Instant) {
        let Some(exchange) = &mut self.exchange else { return };
        exchange.flush();
        if now >= self.send_at {
            exchange.collect().into_iter().for_each(|request| self.submit(request, now));
        }
    }

    fn wake_rested(
        &mut self,
        now: Instant,
        ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant),
    ) {
        while let Some(entry) = self.resting.first_entry().filter(|entry| entry.key().0 <= now) {
            let request = entry.remove();
            if request.deadline <= now || request.refusals_left == 0 {
                ended(request, None, now);
            } else {
                self.unfinished -= 1;
                self.submit(request, now);
            }
        }
    }

    fn tend(&mut self, now: Instant, ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant)) {
        self.tend_at = now + TEND_EVERY;
        let plain_timeout = self.resend_after.filter(|_| self.gather.is_none());
        let silence_max = plain_timeout.unwrap_or(SILENCE_MAX);
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            let registration = (self.poll.registry(), Token(index));
            if link.tend(&self.destinations[link.host], registration, silence_max, now).is_err() {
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
        if self.exchange.is_some() && !self.links.iter().any(Link::is_open) {
            self.route_again(now);
        }
    }

    /// All of this thread's hosts are down, so its requests must follow their slots to other threads.
    fn route_again(&mut self, now: Instant) {
        for kind in [Kind::Write, Kind::Read] {
            let line = &mut self.lines[kind as usize];
            let requests = std::mem::take(&mut line.for_any);
            line.waiting -= requests.len();
            self.unfinished -= requests.len();
            requests.into_iter().for_each(|request| self.submit(request, now));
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
            for request in loyal.chain(line.for_any.drain(..others)) {
                self.in_flight.send(request, &mut self.links[index], false, now);
            }
            if self.links[index].flush().is_err() {
                broken.push(index);
            }
        }
        broken.into_iter().for_each(|index| self.close(index, now));
    }

    fn dispatch_async(&mut self, gather: Duration, now: Instant) {
        let is_idle = self.exchange.is_none() && self.lines.iter().all(|line| line.waiting == 0);
        if now < self.send_at || is_idle {
            return;
        }
        self.send_at = now + gather;
        // Clients that resend are limited only by what the node will read from their sockets.
        let window = if self.resend_after.is_some() { usize::MAX } else { ASYNC_MAX };
        let count = self.links.len();
        let separates_reads = self.separates_reads;
        let carries = |link: &Link, kind| !separates_reads || link.kind == kind;
        let patience = self.resend_after.unwrap_or(SILENCE_MAX);
        let answers = |link: &Link| link.is_open() && link.silence(now) < patience;
        let has_choice = self.links.iter().any(answers);
        let room_in =
            |link: &Link| if has_choice && !answers(link) { 0 } else { link.room(window) };
        let mut open = [Kind::Write, Kind::Read].map(|kind| {
            self.links.iter().filter(|link| carries(link, kind) && room_in(link) > 0).count()
        });
        let first = rand::random_range(0..count);
        for index in (first..count).chain(0..first) {
            let link = &mut self.links[index];
            let (host, mut room) = (link.host, room_in(link));
            if room == 0 {
                continue;
            }
            for kind in [Kind::Write, Kind::Read] {
                if !carries(link, kind) {
                    continue;
                }
                let (line, open) = (&mut self.lines[kind as usize], &mut open[kind as usize]);
                let loyal = line.for_host[host].len().min(room);
                let others = line.for_any.len().div_ceil(*open).min(room - loyal);
                *open -= 1;
                room -= loyal + others;
                line.waiting -= loyal + others;
                let loyal = line.for_host[host].drain(..loyal).map(|(_, request)| request);
                for request in loyal.chain(line.for_any.drain(..others)) {
                    let sent = self.in_flight.send(request, link, self.is_async, now);
                    self.resend_timers.extend(self.resend_after.map(|_| (sent, index)));
                }
            }
            if link.flush().is_err() {
                self.close(index, now);
            }
        }
    }

    /// Sends another copy of each request on a shared connection that has met with silence, or gives it up.
    fn resend_unanswered(
        &mut self,
        now: Instant,
        ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant),
    ) {
        let Some(silence) = self.resend_after.filter(|_| self.gather.is_some()) else { return };
        let is_due = |(sent, _): &mut (Sent, usize)| sent.at + silence <= now;
        while let Some((sent, last)) = self.resend_timers.pop_front_if(is_due) {
            let Some(flight) = self.in_flight.get(sent) else { continue };
            if flight.request.deadline <= now {
                ended(self.in_flight.remove(sent).expect("it was just found"), None, now);
                continue;
            }
            let first = rand::random_range(0..self.links.len());
            let mut others = (first..self.links.len()).chain(0..first).filter(|&it| it != last);
            let has_room = |&index: &usize| self.links[index].room(usize::MAX) > 0;
            let Request { command, resends, .. } = &flight.request;
            let home = (self.leaders.as_ref().filter(|it| it.has_homes()))
                .and_then(|leaders| leaders.host(command.slot()?, resends + 1));
            let is_home = |it: &usize| Some(self.links[*it].host) == home && has_room(it);
            let index =
                others.clone().find(is_home).or_else(|| others.find(has_room)).unwrap_or(last);
            let sent = Sent { at: now, ..sent };
            if has_room(&index) {
                self.links[index].push(&flight.request.command, sent, self.is_async);
                flight.copies += 1;
                flight.request.resends += 1;
            }
            self.resend_timers.push_back((sent, index));
        }
        for index in 0..self.links.len() {
            if self.links[index].flush().is_err() {
                self.close(index, now);
            }
        }
    }

    fn receive(&mut self, ended: &mut impl FnMut(Request<T>, Option<Reply>, Instant)) {
        let (mut broken, mut setbacks) = (Vec::new(), Vec::new());
        for event in &self.events {
            let Token(index) = event.token();
            let (link, now) = (&mut self.links[index], Instant::now());
            let was_idle = link.is_idle();
            let mut health = link.flush();
            if health.is_ok() && event.is_readable() {
                health = link.receive(&mut self.scratch, now, |sent, reply| {
                    if let Some(setback) = Setback::of(reply) {
                        reply.error().unwrap_or_default().clone_into(&mut self.last_error);
                        setbacks.push((sent, setback, now));
                    } else if let Some(request) = self.in_flight.remove(sent) {
                        self.retry_budget.iter_mut().for_each(RetryBudget::note_served);
                        ended(request, Some(reply), now);
                    }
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
        for (sent, setback, at) in setbacks {
            if let Some(mut request) = self.end_copy(sent, setback, at) {
                let must_pay = setback == Setback::Overloaded
                    && request.refusals_left > 0
                    && !request.is_persistent;
                if must_pay && self.retry_budget.as_mut().is_some_and(|budget| !budget.try_spend())
                {
                    request.refusals_left = 0;
                }
                match request.refusals_left {
                    0 => ended(request, None, at),
                    _ => self.back_off(request, now),
                }
            }
        }
    }

    fn close(&mut self, index: usize, now: Instant) {
        let link = &mut self.links[index];
        if link.is_idle() {
            self.lines[link.kind as usize].idle[link.host].retain(|&idle| idle != index);
        }
        for sent in link.close(now) {
            if let Some(request) = self.end_copy(sent, Setback::Unknown, now) {
                self.back_off(request, now);
            }
        }
    }

    /// Notes that a copy will get no final reply. Returns the request if that was its last copy.
    fn end_copy(&mut self, sent: Sent, setback: Setback, now: Instant) -> Option<Request<T>> {
        let refused = setback == Setback::Overloaded;
        self.refusal_latencies.extend(refused.then(|| now - sent.at));
        self.leaders.iter().filter(|_| !refused).for_each(|leaders| leaders.mark_stale());
        let Flight { request, copies, .. } = self.in_flight.get(sent)?;
        request.refusals_left = request.refusals_left.saturating_sub(refused.into());
        request.in_doubt |= setback == Setback::Unknown;
        *copies -= 1;
        if *copies > 0 { None } else { self.in_flight.remove(sent) }
    }

    fn back_off(&mut self, mut request: Request<T>, now: Instant) {
        let backoff = BACKOFF_MIN * (1 << request.resends.min(BACKOFF_DOUBLINGS_MAX));
        let due = request.deadline.min(now + backoff.mul_f32(rand::random_range(0.5..1.0)));
        request.resends += 1;
        self.rests += 1;
        self.resting.insert((due, self.rests), request);
    }
}
