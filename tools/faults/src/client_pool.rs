//! Thousands of clients on one thread. With a thread each, they would starve the nodes of CPU, and
//! a scenario would measure the scheduler.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, Read, Write},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use mio::{Events, Interest, Poll, Token, net::TcpStream};

use crate::{
    actor::{REPLY_TIMEOUT, Recorder, interpret},
    history::{Action, Answer, Moment, Op, Try, Verb},
};

/// Replies are looked for between bursts of this many requests, so that their times are true.
const BURST: usize = 128;
const TICK: Duration = Duration::from_millis(1);
const TIMEOUTS_EVERY: Duration = Duration::from_millis(250);
const BACKOFF: Duration = Duration::from_millis(50);

/// Connected, and waiting for the word.
pub struct ClientPool {
    recorder: Arc<Recorder>,
    poll: Poll,
    seats: Vec<Seat>,
    idle: VecDeque<usize>,
    ops: Vec<Op>,
    /// The ops to be sent, by when.
    due: BTreeSet<(Moment, usize)>,
    busy: usize,
    max_tries: usize,
}

struct Seat {
    host: usize,
    stream: TcpStream,
    received: Vec<u8>,
    flight: Option<Flight>,
}

struct Flight {
    op: usize,
    sent: Moment,
    replies: usize,
}

pub struct Rush {
    all_sent: mpsc::Receiver<()>,
    thread: JoinHandle<Vec<Op>>,
}

impl ClientPool {
    /// A client for each action.
    pub fn gather(
        recorder: &Arc<Recorder>,
        hosts: &[usize],
        actions: Vec<Action>,
    ) -> Result<ClientPool> {
        ClientPool::sharing(actions.len(), recorder, hosts, actions)
    }

    /// Each action takes the next of these connections that is free.
    pub fn sharing(
        connections: usize,
        recorder: &Arc<Recorder>,
        hosts: &[usize],
        actions: Vec<Action>,
    ) -> Result<ClientPool> {
        let poll = Poll::new()?;
        let seat = |place: usize| -> io::Result<Seat> {
            let host = hosts[place % hosts.len()];
            let stream = recorder.dial(host)?;
            stream.set_nonblocking(true)?;
            let mut stream = TcpStream::from_std(stream);
            poll.registry().register(&mut stream, Token(place), Interest::READABLE)?;
            Ok(Seat { host, stream, received: Vec::new(), flight: None })
        };
        let seats =
            (0..connections).map(seat).collect::<Result<_, _>>().context("connecting a crowd")?;
        Ok(ClientPool {
            recorder: recorder.clone(),
            poll,
            seats,
            idle: (0..connections).collect(),
            ops: actions.into_iter().map(|action| recorder.begin(action)).collect(),
            due: BTreeSet::new(),
            busy: 0,
            max_tries: 1,
        })
    }

    /// Sends again what gets no final answer.
    pub fn insisting(self) -> ClientPool {
        ClientPool { max_tries: 20, ..self }
    }

    /// Sends the actions evenly over this long, whether or not earlier ones have been answered.
    pub fn release(mut self, over: Duration) -> Rush {
        let (now, count) = (self.recorder.now(), self.ops.len());
        self.due = (0..count).map(|op| (now + over * op as u32 / count as u32, op)).collect();
        let (sender, all_sent) = mpsc::channel();
        Rush { all_sent, thread: thread::spawn(move || self.run(sender)) }
    }

    fn run(mut self, all_sent: mpsc::Sender<()>) -> Vec<Op> {
        let (mut events, mut next_timeouts) = (Events::with_capacity(4096), Moment::ZERO);
        while self.busy > 0 || !self.due.is_empty() && !self.idle.is_empty() {
            let now = self.recorder.now();
            let sent = (0..BURST).map_while(|_| self.send_next(now)).inspect(|&is_last| {
                if is_last {
                    _ = all_sent.send(());
                }
            });
            let wait = if sent.count() == BURST { Duration::ZERO } else { TICK };
            _ = self.poll.poll(&mut events, Some(wait));
            events.iter().for_each(|event| self.receive(event.token().0));
            if now >= next_timeouts {
                next_timeouts = now + TIMEOUTS_EVERY;
                for seat in 0..self.seats.len() {
                    if self.seats[seat]
                        .flight
                        .as_ref()
                        .is_some_and(|it| it.sent + REPLY_TIMEOUT < now)
                    {
                        self.land(seat, Answer::Silence);
                    }
                }
            }
        }
        self.ops.retain(|op| !op.tries.is_empty());
        self.ops.iter().for_each(|op| self.recorder.keep(op.clone()));
        self.ops
    }

    /// If something could be sent, returns whether it was the last action.
    fn send_next(&mut self, now: Moment) -> Option<bool> {
        self.due.first().filter(|(due, _)| *due <= now)?;
        let (place, (_, op)) = (self.idle.pop_front()?, self.due.pop_first()?);
        let (seat, request) =
            (&mut self.seats[place], self.recorder.economy.request(&self.ops[op]));
        seat.flight = Some(Flight { op, sent: self.recorder.now(), replies: request.len() });
        self.busy += 1;
        if seat.stream.write_all(&request.get_packed_pipeline()).is_err() {
            self.land(place, Answer::Silence);
        }
        Some(op + 1 == self.ops.len())
    }

    fn receive(&mut self, place: usize) {
        let Seat { stream, received, flight: Some(flight), .. } = &mut self.seats[place] else {
            return;
        };
        let is_open =
            stream.read_to_end(received).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        let (mut parser, mut rest) = (redis::Parser::new(), &received[..]);
        let replies: Option<Vec<_>> =
            (0..flight.replies).map(|_| parser.parse_value(&mut rest).ok()).collect();
        match replies.and_then(|mut it| it.pop()) {
            Some(last) => self.land(place, interpret(last)),
            None if is_open => {}
            None => self.land(place, Answer::Silence),
        }
    }

    fn land(&mut self, place: usize, answer: Answer) {
        let (seat, ended) = (&mut self.seats[place], self.recorder.now());
        let Flight { op, sent, .. } = seat.flight.take().expect("it was in flight");
        seat.received.clear();
        self.busy -= 1;
        self.idle.extend((answer != Answer::Silence).then_some(place));
        let tries = &mut self.ops[op].tries;
        if !answer.is_final() && tries.len() + 1 < self.max_tries {
            self.due.insert((ended + BACKOFF * (tries.len() as u32 + 1), op));
        }
        tries.push(Try { verb: Verb::Send, host: seat.host, sent, ended, answer, behind: None });
    }
}

impl Rush {
    /// Waits until every action has been sent once.
    pub fn sent(self) -> Rush {
        _ = self.all_sent.recv();
        self
    }

    pub fn finish(self) -> Vec<Op> {
        self.thread.join().expect("a crowd panicked")
    }

    /// Every request that was made.
    pub fn tries(self) -> Vec<Try> {
        self.finish().into_iter().flat_map(|op| op.tries).collect()
    }
}
