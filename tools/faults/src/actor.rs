//! One client, and the recorder of the history. Every request that a client makes, resends included,
//! is a [`Try`] in that history.

use std::{
    io::{self, BufReader, Write},
    net::{TcpStream, ToSocketAddrs},
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use redis::{Arg, Cmd, Pipeline, Value};

use crate::{
    economy::Economy,
    history::{Action, Answer, Moment, Op, Try, Verb},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// What all the clients of one recording share.
pub struct Recorder {
    pub economy: Economy,
    /// Hosts are only ever added, so a place in this list names one for good.
    pub hosts: RwLock<Vec<String>>,
    /// The same nodes' cluster-mode ports, if they are known.
    pub cluster_mode_hosts: RwLock<Vec<String>>,
    pub ops: Mutex<Vec<Op>>,
    began: Instant,
    numbers: AtomicI64,
}

impl Recorder {
    pub fn new(hosts: Vec<String>) -> Arc<Recorder> {
        let run = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u32;
        Arc::new(Recorder {
            economy: Economy::new(run.into()),
            hosts: RwLock::new(hosts),
            cluster_mode_hosts: RwLock::default(),
            ops: Mutex::default(),
            began: Instant::now(),
            numbers: AtomicI64::new(1),
        })
    }

    pub fn now(&self) -> Moment {
        self.began.elapsed()
    }

    pub fn sleep_until(&self, moment: Moment) {
        std::thread::sleep(moment.saturating_sub(self.now()));
    }

    pub fn dial(&self, host: usize) -> io::Result<TcpStream> {
        self.dial_among(&self.hosts, host)
    }

    fn dial_among(&self, hosts: &RwLock<Vec<String>>, host: usize) -> io::Result<TcpStream> {
        let host = hosts.read().unwrap()[host].clone();
        let address = host.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
        let stream = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
        Ok(stream)
    }

    pub fn begin(&self, action: Action) -> Op {
        Op {
            number: self.numbers.fetch_add(1, Relaxed),
            action,
            tries: Vec::new(),
            marks: Vec::new(),
        }
    }

    pub fn keep(&self, op: Op) {
        self.ops.lock().unwrap().push(op);
    }
}

pub struct Actor {
    pub recorder: Arc<Recorder>,
    host: usize,
    /// Whether it connects to the cluster-mode port.
    is_cluster_mode: bool,
    connection: Option<(BufReader<TcpStream>, redis::Parser)>,
}

impl Actor {
    pub fn new(recorder: &Arc<Recorder>, host: usize) -> Actor {
        let host = host % recorder.hosts.read().unwrap().len();
        Actor { recorder: recorder.clone(), host, is_cluster_mode: false, connection: None }
    }

    /// Hangs up, and will speak to the next host.
    pub fn move_on(&mut self) {
        let is_cluster_mode = self.is_cluster_mode;
        *self = Actor { is_cluster_mode, ..Actor::new(&self.recorder, self.host + 1) };
    }

    pub fn use_cluster_mode_port(&mut self) {
        if !std::mem::replace(&mut self.is_cluster_mode, true) {
            self.connection = None;
        }
    }

    fn connect(&mut self) -> io::Result<()> {
        if self.connection.is_none() {
            let Recorder { hosts, cluster_mode_hosts, .. } = &*self.recorder;
            let hosts = if self.is_cluster_mode { cluster_mode_hosts } else { hosts };
            let stream = self.recorder.dial_among(hosts, self.host)?;
            self.connection = Some((BufReader::new(stream), redis::Parser::new()));
        }
        Ok(())
    }

    /// Asks for an action once, and records it.
    pub fn once(&mut self, action: Action) -> Try {
        let mut op = self.recorder.begin(action);
        let only = self.attempt(&mut op, Verb::Send).clone();
        self.recorder.keep(op);
        only
    }

    pub fn attempt<'a>(&mut self, op: &'a mut Op, verb: Verb) -> &'a Try {
        let commands = self.recorder.economy.commands(op, verb);
        let connected = self.connect().is_ok();
        let sent = self.recorder.now();
        let awaited = if verb == Verb::Abandon { 0 } else { commands.len() };
        let answer = match connected.then(|| self.exchange(&commands, awaited)) {
            None => Answer::Unsent,
            Some(replies) => {
                let last = replies.and_then(|mut it| it.pop());
                last.map_or(Answer::Silence, |reply| answer_to(verb, reply))
            }
        };
        op.tries.push(Try {
            verb,
            host: self.host,
            sent,
            ended: self.recorder.now(),
            answer,
            behind: None,
        });
        &op.tries[op.tries.len() - 1]
    }

    /// Makes one try at each op, all at once, with `ASYNC`. Each must need only one command.
    pub fn attempt_all(&mut self, ops: &mut [(Op, Verb)]) {
        let mut commands = redis::pipe();
        for (number, (op, verb)) in ops.iter().enumerate() {
            let own = self.recorder.economy.commands(op, *verb);
            let words = own.cmd_iter().flat_map(Cmd::args_iter).filter_map(|word| match word {
                Arg::Simple(bytes) => Some(bytes),
                _ => None,
            });
            commands.cmd("ASYNC").arg(number).arg(words.collect::<Vec<_>>());
        }
        let unanswered = if self.connect().is_ok() { Answer::Silence } else { Answer::Unsent };
        let (sent, mut replies) = (self.recorder.now(), self.exchange_timed(&commands));
        let stray =
            replies.iter().find(|(_, reply)| number_of(reply).is_none_or(|it| it >= ops.len()));
        let stray = stray.map(|(_, reply)| Answer::Nonsense(format!("{reply:?}")));
        let all_came = replies.len() == ops.len();
        for (number, (op, verb)) in ops.iter_mut().enumerate() {
            let own = replies.extract_if(.., |(_, reply)| number_of(reply) == Some(number)).next();
            let (ended, answer) = match own {
                Some((ended, Value::Array(mut pair))) => (ended, answer_to(*verb, pair.remove(1))),
                _ if all_came => (sent, Answer::Nonsense("another ASYNC took its reply".into())),
                _ => (self.recorder.now(), stray.clone().unwrap_or(unanswered.clone())),
            };
            op.tries.push(Try { verb: *verb, host: self.host, sent, ended, answer, behind: None });
        }
    }

    /// Sends the ops as one ordinary pipeline, and records a try at each.
    pub fn attempt_in_order(&mut self, ops: &mut [Op]) {
        let (mut commands, mut ends) = (redis::pipe(), Vec::new());
        for op in ops.iter() {
            let own = self.recorder.economy.request(op);
            own.cmd_iter().for_each(|command| _ = commands.add_command(command.clone()));
            ends.push(commands.len());
        }
        let unanswered = if self.connect().is_ok() { Answer::Silence } else { Answer::Unsent };
        let (sent, replies) = (self.recorder.now(), self.exchange_timed(&commands));
        let mut before = None;
        for (op, end) in ops.iter_mut().zip(ends) {
            let (ended, answer) = match replies.get(end - 1) {
                Some((ended, reply)) => (*ended, interpret(reply.clone())),
                None => (self.recorder.now(), unanswered.clone()),
            };
            let behind = before.replace(op.number);
            op.tries.push(Try { verb: Verb::Send, host: self.host, sent, ended, answer, behind });
        }
    }

    /// The replies to commands that are no part of the history, unless the connection fails.
    pub fn ask(&mut self, commands: &Pipeline) -> Option<Vec<Value>> {
        self.connect().ok()?;
        self.exchange(commands, commands.len())
    }

    /// The integers in the replies to commands that are no part of the history, if all succeed.
    pub fn fetch(&mut self, commands: &Pipeline) -> Option<Vec<i64>> {
        let mut values = Vec::new();
        flatten(&Value::Array(self.ask(commands)?), &mut values)?;
        Some(values)
    }

    /// Each reply that comes before the connection fails, with when it came.
    fn exchange_timed(&mut self, commands: &Pipeline) -> Vec<(Moment, Value)> {
        let Some((mut stream, mut parser)) = self.connection.take() else { return Vec::new() };
        // Even after a failed write, some of the commands may have arrived.
        _ = stream.get_mut().write_all(&commands.get_packed_pipeline());
        let replies = (0..commands.len()).map_while(|_| parser.parse_value(&mut stream).ok());
        let replies: Vec<_> = replies.map(|reply| (self.recorder.now(), reply)).collect();
        self.connection = (replies.len() == commands.len()).then_some((stream, parser));
        replies
    }

    fn exchange(&mut self, commands: &Pipeline, awaited: usize) -> Option<Vec<Value>> {
        let (mut stream, mut parser) = self.connection.take()?;
        stream.get_mut().write_all(&commands.get_packed_pipeline()).ok()?;
        let replies = (0..awaited).map(|_| parser.parse_value(&mut stream).ok());
        let replies = replies.collect::<Option<_>>()?;
        self.connection = (awaited == commands.len()).then_some((stream, parser));
        Some(replies)
    }
}

/// The `n` of an `ASYNC` command's reply, `[n, reply]`.
fn number_of(reply: &Value) -> Option<usize> {
    let [Value::Int(number), _] = reply.as_sequence()? else { return None };
    usize::try_from(*number).ok()
}

fn answer_to(verb: Verb, reply: Value) -> Answer {
    if verb == Verb::Peek && reply == Value::Nil { Answer::NoOutcome } else { interpret(reply) }
}

/// Gives `TXN`'s, `EXEC`'s and `OUTCOME`'s replies one form, so that they can be compared.
pub fn interpret(reply: Value) -> Answer {
    let word = |value: &Value| redis::from_redis_value_ref::<String>(value).unwrap_or_default();
    let body = match &reply {
        Value::Nil => return Answer::Aborted("watch".into()),
        Value::ServerError(error) => {
            let line = format!("{} {}", error.code(), error.details().unwrap_or_default());
            return match error.code() {
                "UNAVAILABLE" | "OVERLOADED" => Answer::Refused(line),
                "UNKNOWN" => Answer::Unknown,
                _ => Answer::Nonsense(line),
            };
        }
        Value::Array(parts) => match &parts[..] {
            [verdict, reason, _] if word(verdict) == "aborted" => {
                return Answer::Aborted(word(reason));
            }
            [verdict, values] if word(verdict) == "committed" => values,
            _ => &reply,
        },
        _ => return Answer::Nonsense(format!("{reply:?}")),
    };
    let mut values = Vec::new();
    flatten(body, &mut values)
        .map_or_else(|| Answer::Nonsense(format!("{reply:?}")), |()| Answer::Values(values))
}

fn flatten(value: &Value, into: &mut Vec<i64>) -> Option<()> {
    match value {
        Value::Okay => {}
        Value::Nil => into.push(0),
        Value::Int(integer) => into.push(*integer),
        Value::BulkString(digits) => into.push(str::from_utf8(digits).ok()?.parse().ok()?),
        Value::Array(parts) => parts.iter().try_for_each(|part| flatten(part, into))?,
        _ => return None,
    }
    Some(())
}
