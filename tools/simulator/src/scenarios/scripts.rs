//! What scripts answer, on a session whose requests can be interleaved with others by hand.

mod answers;
mod draws;
mod endings;
mod loans;
mod readers;
mod rights;
mod scans;
mod time;
mod votes;

use tallyport_model::{
    GroupId, Instant, SlotMap, Timestamp,
    pubsub::PubSubOp,
    request::{Answer, Outcome, Request},
    step::{Output, Step},
};
use tallyport_redis::{Call, CallId, Moment, Response, Session};

use super::{SHARDS, cluster_with};
use crate::{rng::wall_time, run::Run, statement::Reply};

/// A session's own clock stands still, so no command runs out of time between its requests.
const NOW: Instant = Instant(1);

/// A cluster whose leaders run scripts, as a server's do, and whose clocks show its callers' time.
fn cluster(nodes: usize) -> Run {
    cluster_with(nodes, |setup| {
        setup.tuning.shard.evaluator = Some(tallyport_redis::evaluate_script);
        setup.skew = std::time::Duration::ZERO;
    })
}

/// A client with its session.
struct Caller {
    session: Session,
    moments: u64,
    published: Vec<PubSubOp>,
}

impl Caller {
    fn new() -> Caller {
        let mut session = Session::new(1);
        // The default policy, with its cache of scripts, is shared by all tests.
        session.change_policy(Default::default());
        session.set_slots(&SlotMap::even(SHARDS));
        Caller { session, moments: 0, published: Vec::new() }
    }

    /// Pipelines inline commands that are separated by `;`.
    fn send(&mut self, commands: &str) {
        let lines = commands.replace('\n', " ").replace(';', "\r\n") + "\r\n";
        self.session.receive(lines.as_bytes(), NOW);
    }

    /// Serves its calls, each request after `before` has seen it, and returns the replies.
    fn finish(&mut self, run: &mut Run, mut before: impl FnMut(&mut Run, &Request)) -> Vec<Reply> {
        let mut started = std::collections::VecDeque::new();
        for count in 0.. {
            assert!(count < 5000, "the commands never end");
            started.extend(std::iter::from_fn(|| self.next_request(run)));
            let Some((id, request)) = started.pop_front() else { break };
            before(run, &request);
            let answer = self.answer(run, request);
            self.session.respond(id, Response::Answer(answer));
        }
        let mut output = self.session.output();
        let replies = std::iter::from_fn(|| Reply::parse(&mut output)).collect();
        self.session.written(self.session.output().len());
        replies
    }

    /// Tells its session the time until that has a request.
    fn next_request(&mut self, run: &Run) -> Option<(CallId, Request)> {
        loop {
            let (id, call) = self.session.poll(NOW)?;
            if let Call::Request(request) = call {
                return Some((id, request));
            }
            let moment = self.moment(run);
            self.session.respond(id, Response::Moment(moment));
        }
    }

    fn moment(&mut self, run: &Run) -> Moment {
        self.moments += 1;
        let wall = wall_time(run.cluster.now);
        let agreed = Some([(wall.0 / 1_000_000) as i64; 2]);
        // Its requests go to the first machine's first worker.
        let process = run.cluster.machines[0].process.as_ref().unwrap();
        let (now, own) = (process.clock.read(run.cluster.now), process.wall(run.cluster.now));
        let told = process.threads[0].worker.tell_time(now, own);
        Moment { now: NOW, wall, told, agreed, serial: self.moments }
    }

    /// Nobody listens on any channel.
    fn answer(&mut self, run: &mut Run, request: Request) -> Answer {
        match request {
            Request::PubSub(ops) => Answer::Snapshot {
                at: Timestamp(0),
                outputs: vec![Output::Integer(0); ops.len()].into(),
            },
            Request::ScriptTime { .. } => {
                Answer::Snapshot { at: Timestamp(0), outputs: Default::default() }
            }
            Request::Publishing(ops, request) => {
                let answer = self.answer(run, *request);
                if let Answer::Snapshot { .. } | Answer::Final(Outcome::Committed { .. }) = answer {
                    self.published.extend(ops);
                }
                answer
            }
            request => {
                let call = run.cluster.request_for(0, 0, request, Vec::new());
                run.await_answer(call).unwrap();
                run.cluster.history.answer_for_session(call).unwrap()
            }
        }
    }

    /// The last reply to these commands.
    fn say(&mut self, run: &mut Run, commands: &str) -> String {
        self.say_amid(run, commands, |_, _| {})
    }

    fn say_amid(
        &mut self,
        run: &mut Run,
        commands: &str,
        before: impl FnMut(&mut Run, &Request),
    ) -> String {
        self.send(commands);
        show(self.finish(run, before).last().unwrap())
    }
}

/// The last reply to these commands, on a new connection.
fn say(run: &mut Run, commands: &str) -> String {
    Caller::new().say(run, commands)
}

fn show(reply: &Reply) -> String {
    match reply {
        Reply::Status(text) => text.clone(),
        Reply::Error(text) => format!("-{text}"),
        Reply::Integer(number) => number.to_string(),
        Reply::Bulk(text) => String::from_utf8_lossy(text).into(),
        Reply::Nil => "nil".into(),
        Reply::Array(all) => format!("[{}]", Vec::from_iter(all.iter().map(show)).join(" ")),
    }
}

/// A new key on each of these shards.
fn keys_on<const N: usize>(run: &mut Run, shards: [u16; N]) -> [String; N] {
    shards.map(|shard| String::from_utf8_lossy(&run.unused_key(GroupId(shard))).into())
}

fn steps_of(request: &Request) -> Vec<Step> {
    match request {
        Request::Read(steps) | Request::Write { steps, .. } => steps.to_vec(),
        _ => Vec::new(),
    }
}

fn reads(request: &Request, key: &str) -> bool {
    matches!(request, Request::Read(_)) && names(request, key)
}

fn commits(request: &Request, key: &str) -> bool {
    matches!(request, Request::Write { .. }) && names(request, key)
}

fn names(request: &Request, key: &str) -> bool {
    steps_of(request).iter().any(|step| *step.key == *key.as_bytes())
}
