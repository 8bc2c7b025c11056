//! Clients that send Redis commands through a real [`Session`]. Each request that the session makes
//! is a call in the history like any other, and the commands and their reply are recorded as well.

use tallyport_model::{Instant, request::Request};
use tallyport_redis::{Call, CallId, Moment, Response, Session};

use crate::{
    dice::wall_time,
    history::{Command, Conversation},
    run::Run,
    trace::say,
};

/// A connection that waits for the answer to a call.
pub struct Connection {
    session: Session,
    awaited: Option<CallId>,
    /// Its place in [`History::conversations`](crate::history::History::conversations).
    conversation: usize,
    machine: usize,
    worker: usize,
    /// This differs once the node has restarted or been suspended, which ends the connection.
    clock_origin: u64,
}

impl Run {
    /// Sends a command, or several as a block, to a running machine.
    pub fn converse(&mut self, machine: usize, commands: Vec<Command>) {
        let Some(process) = &self.cluster.machines[machine].process else { return };
        let conversation = self.cluster.history.conversations.len();
        say!(self.cluster, "m{machine} conversation {conversation} {commands:?}");
        let mut session = Session::new(conversation as u64);
        session.receive(&encode(&commands), process.clock.read(self.cluster.now));
        let (worker, clock_origin) = (self.dice.bits() as usize, process.clock.origin);
        let (sent, calls) = (self.cluster.now, Vec::new());
        self.cluster.history.conversations.push(Conversation {
            commands,
            sent,
            calls,
            reply: None,
        });
        self.poll(Connection {
            session,
            awaited: None,
            conversation,
            machine,
            worker,
            clock_origin,
        });
    }

    /// Gives an ended call's answer to its session. Returns whether a session had made the call.
    pub fn resume_session(&mut self, call: usize) -> bool {
        let Some(mut connection) = self.connections.remove(&call) else { return false };
        if let Some(answer) = self.cluster.history.calls[call].answer() {
            connection
                .session
                .respond(connection.awaited.unwrap(), Response::Answer(answer.clone()));
            self.poll(connection);
        }
        true
    }

    /// Runs a session until it makes a request or has replied.
    fn poll(&mut self, mut connection: Connection) {
        let Connection { conversation, machine, worker, clock_origin, .. } = connection;
        let (now, process) = (self.cluster.now, &self.cluster.machines[machine].process);
        let Some(process) = process.as_ref().filter(|it| it.clock.origin == clock_origin) else {
            return;
        };
        let (wall, serial) = (wall_time(now) + process.wall_error, conversation as u64);
        let moment = Moment { now: process.clock.read(now), wall, serial };
        loop {
            match connection.session.poll(moment.now) {
                Some((id, Call::Moment)) => {
                    connection.session.respond(id, Response::Moment(moment))
                }
                Some((id, Call::Request(request))) => {
                    connection.awaited = Some(id);
                    let (request, begun) = without_deadline(request);
                    let call = self.cluster.request_of(machine, worker, request, begun);
                    self.cluster.history.conversations[conversation].calls.push(call);
                    self.connections.insert(call, connection);
                    return;
                }
                Some(call) => panic!("no simulated command makes {call:?}"),
                None => {
                    let reply = String::from_utf8_lossy(connection.session.output()).into_owned();
                    say!(self.cluster, "m{machine} ends conversation {conversation} {reply:?}");
                    self.cluster.history.conversations[conversation].reply = Some((now, reply));
                    return;
                }
            }
        }
    }
}

fn without_deadline(request: Request) -> (Request, Option<Instant>) {
    match request {
        Request::Sequel { begun, request } => (*request, Some(begun)),
        request => (request, None),
    }
}

fn encode(commands: &[Command]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for Command { name, arguments } in commands {
        bytes.extend(format!("*{}\r\n", 1 + arguments.len()).bytes());
        for word in [name.as_bytes()].into_iter().chain(arguments.iter().map(|word| &**word)) {
            bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
        }
    }
    if commands.len() > 1 { [b"MULTI\r\n", &bytes[..], b"EXEC\r\n"].concat() } else { bytes }
}
