//! The client's end of one connection: what it has sent, and what it makes of the replies.

use std::{collections::VecDeque, time::Duration};

use tallyport_connections::pipe::Peer;
use tallyport_model::{Instant, coverage};
use tallyport_node::standstill::{MAX_SLEEP, has_stood_still};
use tallyport_redis::Session;

use crate::{
    cluster::Cluster,
    history::{Exchange, History},
    machine::ANSWER_WITHIN,
    promise::{Verdict, ensure},
    rng::{SeededRng, Time, millis, seconds},
    statement::{Reply, Statement},
    trace::say,
};

/// The commands that are sent as `ASYNC`. None of them needs the time, or reads before it writes.
const MAY_BE_ASYNC: [&str; 8] =
    ["GET", "MGET", "HGET", "HMGET", "DEL", "MSET", "INCRBY", "HINCRBY"];

pub struct Client {
    number: usize,
    machine: usize,
    pub peer: Peer,
    /// Its key in the node's table, once it has been accepted.
    key: Option<usize>,
    /// How many times it has moved to the next worker.
    pub moves: usize,
    bytes_sent: u64,
    /// The beginning of a reply.
    partial_reply: Vec<u8>,
    unanswered: VecDeque<Unanswered>,
    /// Whether it has last asked to be unordered, and whether the node has last agreed that it is.
    is_unordered: bool,
    was_unordered: bool,
    /// Whether it is on the cluster-mode port of a node that has been cut off since it connected.
    pub may_be_sent_away: bool,
    backlog_since: Option<Instant>,
    /// How much input the node had taken when it was last seen to be refusing a backlog that was overdue.
    overdue_at: Option<u64>,
    sends_async: bool,
    /// Whether it reads no reply until it has sent everything, and sometimes none for a while after that.
    reads_late: bool,
    pub reads_from: Time,
    /// Whether it was leaving its replies untaken when it was last looked at, and until when it last did.
    is_stalled: bool,
    stalled_until: Instant,
}

struct Unanswered {
    exchange: usize,
    /// Where in the connection's input it ends, and when the node read that far.
    end: u64,
    read_at: Option<Instant>,
    replies: usize,
    is_async: bool,
    /// Whether it was sent so early in a pause that its caller may have given up.
    is_abandoned: bool,
}

impl Client {
    pub fn new(number: usize, machine: usize, peer: Peer, rng: &mut SeededRng) -> Client {
        Client {
            number,
            machine,
            peer,
            key: None,
            moves: 0,
            bytes_sent: 0,
            partial_reply: Vec::new(),
            unanswered: VecDeque::new(),
            is_unordered: false,
            was_unordered: false,
            may_be_sent_away: false,
            backlog_since: None,
            overdue_at: None,
            sends_async: rng.chance(0.2),
            reads_late: rng.chance(0.2),
            reads_from: Time(0),
            is_stalled: false,
            stalled_until: Instant(0),
        }
    }

    /// Every other connection goes to the cluster-mode port.
    pub fn is_cluster_mode(&self) -> bool {
        self.number % 2 == 1
    }

    pub fn accept(&mut self, key: usize) {
        self.key = Some(key);
    }

    /// Its key, while the node has its connection.
    pub fn key(&self) -> Option<usize> {
        self.key.filter(|_| !self.peer.is_closed())
    }

    pub fn first_unanswered(&self) -> Option<usize> {
        self.unanswered.front().map(|it| it.exchange)
    }

    pub fn send(&mut self, statements: Vec<Statement>, cluster: &mut Cluster, rng: &mut SeededRng) {
        let (number, machine) = (self.number, self.machine);
        let process =
            cluster.machines[machine].process.as_ref().expect("clients call running nodes");
        let wait = process.clock.read(process.paused_until) - process.clock.read(cluster.now);
        let is_abandoned = has_stood_still(wait, MAX_SLEEP);
        if self.reads_late && self.reads_from <= cluster.now && rng.chance(0.3) {
            self.reads_from = cluster.now + rng.up_to(seconds(1));
        }
        for statement in statements {
            let (exchange, mut bytes) = (cluster.history.exchanges.len(), Vec::new());
            let is_async = self.sends_async && may_be_async(&statement);
            let how = if is_async { " ASYNC" } else { "" };
            say!(cluster, "m{machine} connection {number} exchange {exchange}{how} {statement:?}");
            if let Statement::Unordered(is_on) = statement {
                self.is_unordered = is_on;
            }
            let replies = statement.encode(&mut bytes);
            let bytes = if is_async { numbered(&bytes, exchange) } else { bytes };
            self.bytes_sent += bytes.len() as u64;
            self.peer.send(bytes);
            let (end, read_at) = (self.bytes_sent, None);
            self.unanswered.push_back(Unanswered {
                exchange,
                end,
                read_at,
                replies,
                is_async,
                is_abandoned,
            });
            let is_unordered = self.is_unordered || is_async;
            cluster.history.exchanges.push(Exchange::new(number, statement, is_unordered));
        }
    }

    /// The session has been given so many bytes in all.
    pub fn note_read(&mut self, received: u64, now: Instant) {
        let read = self.unanswered.partition_point(|statement| statement.end <= received);
        let newly = self.unanswered.range_mut(..read).rev().take_while(|it| it.read_at.is_none());
        newly.for_each(|statement| statement.read_at = Some(now));
    }

    /// The exchanges of the commands that end at these offsets.
    pub fn exchanges_at(&self, ends: impl Iterator<Item = u64>) -> Vec<usize> {
        let containing = |offset| {
            let place = self.unanswered.partition_point(|statement| statement.end < offset);
            self.unanswered[place].exchange
        };
        let exchanges: Vec<_> = ends.map(containing).collect();
        if exchanges.len() > 1 {
            coverage::reached("a request serves several statements");
        }
        exchanges
    }

    pub fn open_exchanges(&self) -> impl Iterator<Item = usize> {
        self.unanswered.iter().map(|statement| statement.exchange)
    }

    pub fn first_abandoned(&self, exchanges: &[usize]) -> Option<usize> {
        let abandoned = self.unanswered.iter().filter(|it| it.is_abandoned);
        abandoned.map(|it| it.exchange).find(|exchange| exchanges.contains(exchange))
    }

    /// A client that is being refused has nine seconds to fall quiet, less one look at its socket.
    /// It may be sent away from then on, until the node takes input from it that is no backlog.
    pub fn note_backlog(&mut self, has_backlog: bool, session: &Session, now: Instant) {
        self.backlog_since = has_backlog.then(|| self.backlog_since.unwrap_or(now));
        let is_overdue = self.backlog_since.is_some_and(|since| now - since >= millis(8750));
        if is_overdue && session.has_refused_stale_input() {
            self.overdue_at = Some(session.received());
        }
        self.overdue_at.take_if(|received| *received < session.received());
    }

    /// A node that sends a client away must have been cut off, or have refused its backlog for long.
    /// It must have answered all that it has begun.
    pub fn check_departure(&self, history: &History) -> Verdict {
        let has_reason = self.may_be_sent_away || self.overdue_at.is_some();
        ensure!(has_reason, Answered, "connection {} was sent away", self.number);
        let is_begun = |it: &&Unanswered| {
            it.read_at.is_some() || !history.exchanges[it.exchange].replies.is_empty()
        };
        let begun = self.unanswered.iter().find(is_begun).map(|it| it.exchange);
        ensure!(begun.is_none(), Answered, "exchange {begun:?} was cut short");
        Ok(())
    }

    /// `resumed` is when the node's last pause ended, before which it could not have answered.
    pub fn take_replies(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        resumed: Instant,
    ) -> Verdict {
        let is_late = cluster.now < self.reads_from || self.reads_late && self.peer.unread() > 0;
        let is_stalled = is_late && !self.peer.has_output_ended();
        if std::mem::replace(&mut self.is_stalled, is_stalled) {
            self.stalled_until = now;
        }
        if is_stalled {
            return Ok(());
        }
        let mut input = std::mem::take(&mut self.partial_reply);
        input.extend(self.peer.take_output());
        let (mut rest, mut taken) = (&input[..], 0);
        while let Some(reply) = Reply::parse(&mut rest) {
            taken = input.len() - rest.len();
            self.hear(reply, cluster, now, resumed.max(self.stalled_until))?;
        }
        input.drain(..taken);
        self.partial_reply = input;
        Ok(())
    }

    fn hear(
        &mut self,
        reply: Reply,
        cluster: &mut Cluster,
        now: Instant,
        excused: Instant,
    ) -> Verdict {
        let found = self.subject_of(&reply);
        ensure!(found.is_some(), Answered, "nobody asked for {reply:?}");
        let (place, reply) = found.expect("it was just checked");
        let Unanswered { exchange: number, replies, read_at, .. } = self.unanswered[place];
        say!(cluster, "m{} replies in exchange {number} {reply:?}", self.machine);
        cluster.trace.absorb((number, place));
        let exchanges = &mut cluster.history.exchanges;
        if matches!(exchanges[number].statement, Statement::Unordered(false))
            && reply.is_transient()
        {
            // The connection stays as it was, until the next such statement.
            let is_switch =
                |exchange: &Exchange| matches!(exchange.statement, Statement::Unordered(_));
            let later = self.unanswered.iter().skip(1).map(|it| it.exchange);
            let affected = Vec::from_iter(later.take_while(|&it| !is_switch(&exchanges[it])));
            self.is_unordered |= self.was_unordered && affected.len() + 1 == self.unanswered.len();
            affected.into_iter().for_each(|it| exchanges[it].is_unordered |= self.was_unordered);
        } else if let Statement::Unordered(is_on) = exchanges[number].statement
            && !reply.is_transient()
        {
            self.was_unordered = is_on;
        }
        let exchange = &mut exchanges[number];
        exchange.replies.push(reply.clone());
        if exchange.replies.len() == replies {
            exchange.heard = Some(cluster.now);
            self.unanswered.remove(place);
            let wait = read_at.map_or(Duration::ZERO, |read_at| now - read_at.max(excused));
            ensure!(wait <= ANSWER_WITHIN, Answered, "exchange {number} took {wait:?}");
        }
        Ok(())
    }

    /// Which unanswered statement a reply is for, and the reply without its number. An `ASYNC` command
    /// may overtake only others of its kind.
    fn subject_of<'a>(&self, reply: &'a Reply) -> Option<(usize, &'a Reply)> {
        if !self.unanswered.front()?.is_async {
            return Some((0, reply));
        }
        coverage::reached("an ASYNC command is answered");
        let Reply::Array(parts) = reply else { return None };
        let [Reply::Integer(number), reply] = &parts[..] else { return None };
        let mut overlapping = self.unanswered.iter().take_while(|it| it.is_async);
        Some((overlapping.position(|it| it.exchange as i64 == *number)?, reply))
    }
}

fn may_be_async(statement: &Statement) -> bool {
    match statement {
        Statement::Lone(command) => MAY_BE_ASYNC.contains(&command.name),
        Statement::Txn { clauses, .. } if clauses.iter().any(|it| it.is_script()) => false,
        Statement::Txn { .. } | Statement::Outcome(_) | Statement::Peek(_) => true,
        Statement::Block { .. } | Statement::Unordered(_) => false,
    }
}

/// Puts `ASYNC` and a number before the words of an encoded command.
fn numbered(command: &[u8], number: usize) -> Vec<u8> {
    let end = command.iter().position(|&byte| byte == b'\r').expect("it has a count");
    let words = tallyport_model::integer(&command[1..end]).expect("it has a count") + 2;
    let number = number.to_string();
    let head = format!("*{words}\r\n$5\r\nASYNC\r\n${}\r\n{number}", number.len());
    [head.as_bytes(), &command[end..]].concat()
}
