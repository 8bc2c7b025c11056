//! The rules for many callers on one connection, against a node that answers in any order and fails
//! in every way. Each command carries its own number as a hash field, so that the node knows which
//! commands a request is for, and a reply shows whose it is.

use proptest::{collection::vec, prelude::*, sample::select};
use tallyport_model::{
    Blob, GroupId, Instant, Slot, SlotMap, Timestamp,
    request::{Answer, Outages, Outcome, Request},
    step::{Output, Reason, Step, StepError},
};
use tallyport_redis::{Call, CallId, Response, Session};

/// Time stands still unless a test says otherwise.
const NOW: Instant = Instant(0);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Read,
    Write,
    Block,
    Txn,
    BlockWithId,
    Peek,
    /// It names no key.
    Admin,
    /// It needs no request.
    Echo,
}

#[derive(Debug, Clone)]
struct Command {
    kind: Kind,
    keys: [u8; 2],
    id: u8,
}

impl Command {
    fn has_id(&self) -> bool {
        matches!(self.kind, Kind::Txn | Kind::BlockWithId | Kind::Peek)
    }

    fn keys(&self) -> &[u8] {
        match self.kind {
            Kind::Read | Kind::Write => &self.keys[..1],
            Kind::Block | Kind::Txn | Kind::BlockWithId => &self.keys,
            Kind::Peek | Kind::Admin | Kind::Echo => &[],
        }
    }

    /// A `TXN` adds to its first key and reads its second. The other kinds return their sums.
    fn only_adds_to(&self, key: u8) -> bool {
        self.kind == Kind::Txn && key != self.keys[1]
    }

    /// This is the contract.
    fn is_ordered_with(&self, other: &Command) -> bool {
        let both_add = |key| self.only_adds_to(key) && other.only_adds_to(key);
        !self.has_id() && !other.has_id()
            || self.kind == Kind::Admin
            || other.kind == Kind::Admin
            || self.has_id() && other.has_id() && self.id == other.id
            || self.keys().iter().any(|&key| other.keys().contains(&key) && !both_add(key))
    }

    fn text(&self, n: usize) -> String {
        let ([a, b], id) = (self.keys, self.id);
        let body = format!("HINCRBY k{a} {n} 1|HGET k{b} {n}|EXEC|");
        let text = match self.kind {
            Kind::Read => format!("HGET k{a} {n}|"),
            Kind::Write => format!("HINCRBY k{a} {n} 1|"),
            Kind::Block => format!("MULTI|{body}"),
            Kind::Txn => format!("TXN id{id} HADD k{a} {n} 1 HGET k{b} {n}|"),
            Kind::BlockWithId => format!("MULTI|TXID id{id}|{body}"),
            Kind::Peek => format!("PEEK id{id}|"),
            Kind::Admin => format!("TALLYPORT verb {n}|"),
            Kind::Echo => format!("ECHO {n}|"),
        };
        text.replace('|', "\r\n")
    }

    /// The first word of each line of its replies, without the lengths of strings.
    fn replies(&self, n: usize, error: Option<&str>) -> String {
        let queued = match self.kind {
            Kind::Block => "+OK +QUEUED +QUEUED ",
            Kind::BlockWithId => "+OK +QUEUED +QUEUED +QUEUED ",
            _ => "",
        };
        let last = match (self.kind, error) {
            (Kind::Txn, Some("WRONGTYPE")) => "*3 aborted wrongtype :1".into(),
            (Kind::Block | Kind::BlockWithId, Some("WRONGTYPE")) => "-EXECABORT".into(),
            (_, Some(error)) => format!("-{error}"),
            (Kind::Block, None) => format!("*2 {n} {n}"),
            (Kind::BlockWithId, None) => format!("*3 +OK {n} {n}"),
            (Kind::Txn, None) => format!("*2 committed *1 {n}"),
            (Kind::Peek, None) => "*-1".into(),
            (_, None) => n.to_string(),
        };
        format!("{queued}{last}")
    }
}

struct InFlight {
    id: CallId,
    call: Call,
    commands: Vec<usize>,
}

struct Model {
    session: Session,
    commands: Vec<Command>,
    /// For each command that has ended, its replies.
    expected: Vec<Option<String>>,
    in_flight: Vec<InFlight>,
    output: Vec<u8>,
    /// How many shards the session takes the cluster to have.
    shards: u16,
    /// The last batch of several commands that was unavailable, or that read several shards and was
    /// overloaded, and which of those it was.
    turned_away: Option<(InFlight, &'static str)>,
}

impl Model {
    fn new(commands: Vec<Command>, shards: u16) -> Model {
        let echoed = |(n, it): (usize, &Command)| (it.kind == Kind::Echo).then(|| n.to_string());
        let expected = commands.iter().enumerate().map(echoed).collect();
        let mut session = Session::new(1);
        session.set_slots(&SlotMap::even(shards));
        Model {
            session,
            commands,
            expected,
            in_flight: vec![],
            output: vec![],
            shards,
            turned_away: None,
        }
    }

    fn start_all(&mut self) {
        while let Some((id, call)) = self.session.poll(NOW) {
            self.start(id, call);
        }
        self.output.extend_from_slice(self.session.output());
        self.session.written(self.session.output().len());
    }

    fn start(&mut self, id: CallId, call: Call) {
        let call = match call {
            Call::Request(Request::MergedWrite { steps, .. }) => {
                Call::Request(Request::Write { steps, idempotency_key: None })
            }
            other => other,
        };
        if call == Call::Request(Request::Outages) {
            return self.in_flight.push(InFlight { id, call, commands: Vec::new() });
        }
        let commands = self.commands_in(&call);
        assert!(commands.is_sorted(), "a batch keeps the order sent");
        for &later in &commands {
            assert!(self.is_waiting(later), "command {later} was run twice");
            for earlier in (0..later).filter(|earlier| !commands.contains(earlier)) {
                let is_ordered = self.commands[earlier].is_ordered_with(&self.commands[later]);
                assert!(
                    !is_ordered || self.expected[earlier].is_some(),
                    "{later} passed {earlier}"
                );
            }
        }
        self.in_flight.push(InFlight { id, call, commands });
    }

    fn is_waiting(&self, n: usize) -> bool {
        self.expected[n].is_none() && self.in_flight.iter().all(|it| !it.commands.contains(&n))
    }

    fn commands_in(&self, call: &Call) -> Vec<usize> {
        let mut commands: Vec<_> = match call {
            Call::Admin { arguments, .. } => vec![arguments[0].parse().unwrap()],
            Call::Request(Request::Peek { id }) => {
                let asks = |it: &Command| {
                    it.kind == Kind::Peek && **id == *format!("id{}", it.id).as_bytes()
                };
                let first = (0..).find(|&n| asks(&self.commands[n]) && self.is_waiting(n));
                first.into_iter().collect()
            }
            Call::Request(
                Request::Read(steps) | Request::MergedRead(steps) | Request::Write { steps, .. },
            ) => {
                let number = |step: &Step| str::from_utf8(step.op.field()?).ok()?.parse().ok();
                steps.to_vec().iter().map(|step| number(step).unwrap()).collect()
            }
            other => panic!("no command makes {other:?}"),
        };
        commands.dedup();
        commands
    }

    fn answer(&mut self, choice: usize, error: Option<&'static str>) {
        let InFlight { id, call, commands } = self.in_flight.remove(choice % self.in_flight.len());
        if call == Call::Request(Request::Outages) {
            return self.report_outage(id, choice as u16, error == Some("OVERLOADED"));
        }
        let is_write = matches!(call, Call::Request(Request::Write { .. }));
        let shard = |&n: &usize| {
            Slot::of(format!("k{}", self.commands[n].keys[0]).as_bytes()).shard(self.shards)
        };
        let spans_shards = commands.iter().any(|n| shard(n) != shard(&commands[0]));
        let may_be_lost = |error: &&str| {
            *error == "UNAVAILABLE" || *error == "OVERLOADED" && spans_shards && !is_write
        };
        if commands.len() > 1
            && let Some(error) = error.filter(may_be_lost)
        {
            self.turned_away = Some((InFlight { id, call, commands }, error));
            return self.session.respond(id, failure(error));
        }
        let error = error.filter(|error| match *error {
            "WRONGTYPE" | "UNKNOWN" => is_write,
            _ => matches!(call, Call::Request(_)),
        });
        // After any other error, the commands of a batch have yet to run.
        let is_final = commands.len() == 1
            || matches!(
                (error, is_write),
                (None | Some("UNKNOWN"), _) | (Some("OVERLOADED"), false)
            );
        for &n in commands.iter().filter(|_| is_final) {
            let is_read_in_doubt = self.commands[n].kind == Kind::Read && error == Some("UNKNOWN");
            let error = if is_read_in_doubt { Some("UNAVAILABLE") } else { error };
            self.expected[n] = Some(self.commands[n].replies(n, error));
        }
        let response = error.map_or_else(|| success(call), failure);
        self.session.respond(id, response);
    }

    /// The commands of the batch that name the lost shard are to be refused. Overloaded reads go again
    /// only if one of them names a silent shard, and no reads do if the question was itself overloaded.
    fn report_outage(&mut self, id: CallId, choice: u16, is_overloaded: bool) {
        let (lost, suspected) = (vec![GroupId(choice % 8)], vec![GroupId(choice / 8 % 8)]);
        let outages = Outages { slots: SlotMap::even(8), lost, suspected };
        let (InFlight { call, commands, .. }, error) =
            self.turned_away.take().expect("a batch was turned away");
        let is_write = matches!(call, Call::Request(Request::Write { .. }));
        let Call::Request(Request::MergedRead(steps) | Request::Write { steps, .. }) = call else {
            panic!("{call:?} is no batch")
        };
        let is_silent = |step: &Step| outages.include(&step.key) || outages.may_include(&step.key);
        if !is_write
            && (is_overloaded || error == "OVERLOADED" && !steps.to_vec().iter().any(is_silent))
        {
            for n in commands {
                self.expected[n] = Some(self.commands[n].replies(n, Some("OVERLOADED")));
            }
        }
        if is_overloaded {
            return self.session.respond(id, failure("OVERLOADED"));
        }
        for step in steps.into_iter().filter(|step| outages.include(step.key())) {
            let n = self.commands_in(&Call::Request(Request::Read([step.to_step()].into())))[0];
            self.expected[n] = Some(self.commands[n].replies(n, Some("UNAVAILABLE")));
        }
        self.session.respond(id, Response::Answer(Answer::Outages(outages)));
    }

    fn replies(&self) -> String {
        let lines = str::from_utf8(&self.output).unwrap().lines().filter(|it| !it.starts_with('$'));
        lines.map(|line| line.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
    }
}

fn success(call: Call) -> Response {
    let outputs = |steps: Vec<Step>| {
        let answered = steps.iter().filter(|step| step.answered);
        answered.map(|step| Output::String(step.op.field().unwrap().clone())).collect()
    };
    Response::Answer(match call {
        Call::Admin { mut arguments, .. } => return Response::Admin(Ok(arguments.remove(0))),
        Call::Request(Request::Read(steps) | Request::MergedRead(steps)) => {
            Answer::Snapshot { at: Timestamp(1), outputs: outputs(steps.to_vec()) }
        }
        Call::Request(Request::Write { steps, idempotency_key }) => {
            let memo =
                idempotency_key.map_or_else(Blob::default, |idempotency_key| idempotency_key.memo);
            Answer::Final(Outcome::Committed { outputs: outputs(steps.to_vec()), memo })
        }
        _ => Answer::NoOutcome,
    })
}

fn failure(error: &str) -> Response {
    Response::Answer(match error {
        "UNKNOWN" => Answer::Unknown,
        "UNAVAILABLE" => Answer::Unavailable,
        "OVERLOADED" => Answer::Overloaded,
        _ => Answer::Final(Outcome::Aborted(StepError { reason: Reason::WrongType, position: 1 })),
    })
}

fn command() -> impl Strategy<Value = Command> {
    use Kind::*;
    let kind = prop_oneof![
        30 => select(&[Read, Write, Write, Txn][..]),
        10 => select(&[Block, BlockWithId, Peek, Echo][..]),
        1 => Just(Admin),
    ];
    (kind, [0..16u8, 0..16u8], 0..12u8).prop_map(|(kind, keys, id)| Command { kind, keys, id })
}

fn error() -> impl Strategy<Value = Option<&'static str>> {
    let errors = select(&["WRONGTYPE", "UNKNOWN", "UNAVAILABLE", "OVERLOADED"][..]);
    proptest::option::weighted(0.15, errors)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6000))]

    /// In each round some bytes arrive, and then one request is answered.
    #[test]
    fn commands_start_only_when_the_rules_allow_and_each_gets_its_own_reply_in_order(
        commands in vec(command(), 1..80),
        rounds in vec((1..600usize, any::<usize>(), error()), 1..40),
        shards in select(&[1, 8][..]),
    ) {
        let input: String = commands.iter().enumerate().map(|(n, it)| it.text(n)).collect();
        let (mut input, mut model) = (input.as_bytes(), Model::new(commands, shards));
        for (bytes, choice, error) in rounds.into_iter().cycle() {
            model.session.receive(input.split_off(..bytes.min(input.len())).unwrap(), NOW);
            model.start_all();
            if !model.in_flight.is_empty() {
                model.answer(choice, error);
            } else if input.is_empty() {
                break;
            }
        }
        let expected: Option<Vec<_>> = model.expected.iter().cloned().collect();
        prop_assert_eq!(model.replies(), expected.expect("a command never ran").join(" "));
        prop_assert!(!model.session.is_waiting());
    }
}

/// It is long enough for the table of keys to be pruned many times while commands are in flight.
#[test]
fn a_key_is_not_forgotten_while_its_command_is_in_flight() {
    let mut session = Session::new(1);
    let mut in_flight = std::collections::VecDeque::new();
    let mut started = 0;
    session.receive(b"TXN first SET k0 v\r\n", NOW);
    for n in 0..5000 {
        session.receive(
            format!("TXN a{n} SET k{} v\r\nTXN b{n} SET k{n} v\r\n", n + 1).as_bytes(),
            NOW,
        );
        while let Some((id, Call::Request(request))) = session.poll(NOW) {
            let Request::Write { steps, .. } = &request else { panic!("{request:?}") };
            assert!(in_flight.iter().all(|(_, key)| *key != steps.to_vec()[0].key), "{request:?}");
            started += 1;
            in_flight.push_back((id, steps.to_vec()[0].key.clone()));
        }
        while in_flight.len() > 8 {
            session.respond(in_flight.pop_front().unwrap().0, failure("UNKNOWN"));
        }
        session.written(session.output().len());
    }
    assert!(started >= 9990, "the session has fallen behind");
}
